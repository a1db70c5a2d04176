# 455. Names, upstreams and stopping in ordinary deployments

Scripts that set up ordinary deployments of 71f73975 in network and process namespaces showed four faults. Each stood for a kind, so the kind was mended.

## Names with several addresses (B1342)

**Seen.** A founder whose name had a dead first address never joined. [B166](B166-a-name-with-both-kinds-of-address.md) had already patched this spot twice, by guessing from the host's routes which one address to take.

| Option | Why, or why not |
|---|---|
| Take the next address at each look-up while the peer is silent | 30 s for each dead address |
| Send everything to every address | Multiplies the traffic, and aims it at whoever has a stale address now |
| **Greet the others while the peer is silent, and move to one that sends the token back** | The directory already does this for announced addresses |

The guessing by routes is gone. A peer stays at the address where it last was, so a name server that turns its answers no longer moves it every 30 s, and a restart does not begin at the dead one.
An address that has answered keeps the six seconds of contest, so a second copy of a key cannot take over through the name. One that never has is left at once.

A first draft greeted the other addresses in reply to every greeting that proved nothing. On reading it again, two live addresses beside a dead one would have kept each other's replies going. Only a greeting that answers nothing does that now.

Two more faults of the kind were found by trying. Each kept one of four validators out at 71f73975, and neither does now:

- With `net.ipv6.bindv6only = 1`, a socket at `[::]` had no IPv4. Every socket now clears that option, the API's too.
- A name with only an IPv6 address was out of reach, since `init` wrote `0.0.0.0`. It now writes `[::]` if the peers file has any name. An existing config keeps its meaning, and the log says what to set.

With `disable_ipv6 = 1` all four vote, as before. On a kernel booted without IPv6, `[::]` falls back to `0.0.0.0`. That was not run, for want of such a kernel.

## Upstreams (B1343, B1344)

**Seen.** A follower kept its connections to a stalled upstream after the name had moved. And of eight followers that listed each other and one validator, a payer waited 5 to 7 s at the median, since only one round in nine was the validator's turn.

Both come from knowing nothing of an upstream. A follower now reads each one's status twice in a slot. One that has had no block for two slots is dialled anew, at its name's next address. The status also gives `hops`, the distance to a validator.

| Option for transfers | Why, or why not |
|---|---|
| Send to all upstreams | Each follower passes them on again, so the validator would get eight copies |
| Give nodes ids, and pass over those whose way leads back | In a full mesh every way does |
| Only the nearest | One upstream that says `hops: 0` could withhold every transfer |
| **The nearest, and one round's copy to each other upstream every two slots** | A liar delays a transfer by about two slots, and cannot stop it |

| Script | 71f73975 | Now |
|---|---|---|
| The name moves | Stays behind in three runs of five | Follows within 2 s |
| Eight followers, median wait | 5 to 7 s | 0.50 s, in one run on two busy cores |

A lone follower's payer waits 0.2 s. The rest is most likely the way back: a follower still polls a random upstream for blocks, and mostly asks another follower.
To give every connection a maximum age would have needed no status, but it leaves a healthy node for a stalled one as often as the reverse.

The first test of the dialling passed without the fix, since a follower also opens a connection by chance. It now counts them: 3 for twenty questions without the fix, and at least 10 with it.

## Stopping (B1340, B1341)

**Seen.** As process 1, a node lost a SIGTERM that came during its start. A stop also closed waiting requests and streams without a word, and waited for its disk without limit.

The handlers are now set first, on a thread of their own. Before the API listens, a signal ends the process at once, which is as safe as a kill.
After that, waiting requests get `busy`, streams get their closing line, and clients have 2 s to read. The process ends after 8 s whatever its disk does.
`busy` was chosen over a new code since every client already takes it to mean "send the same transfer to another node". Other commands that run as process 1 end with 128 plus the signal's number.
