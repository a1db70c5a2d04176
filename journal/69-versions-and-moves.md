# Versions on the wire, and validators that move

*First written on 2027-01-05.*

**The problem.** Nothing on the wire bore a version, so a release that changed a message would have looked like a peer that sends nonsense. And a validator
that was listed by a number could move only if 1,199 others edited a file and restarted. The options were weighed on paper, and only the chosen ones were built.

## Versions

| Option | Why not, or why |
|---|---|
| A byte more in each datagram | A shard fills its datagram, so every body would have been cut anew |
| **The top byte of the sequence number** | It was always zero, and 55 bits of microseconds last 1,100 years. The seal covers it |
| Agree on a version with each peer | One release would do for a change. But a broadcast is then encoded once for each version, and a peer that goes back a release must be noticed |
| **Write one version, and read several** | A change takes two releases, and there is no state to get wrong |

The version covers the frame and the message together. Greetings never change, so that releases which cannot talk can say why.
**Nothing makes a developer raise the number.** Messages have no pinned vectors, and only `cargo xtask operate upgrade --from` the last release would show it.
Followers are not covered either: their messages go over HTTP, under `/v1`.

## Addresses

| Option | Why not, or why |
|---|---|
| Send to wherever a sealed datagram came from | Anyone who copies a datagram in flight can redirect a peer |
| Signed records with a serial number, and the highest wins | The number must come from a clock or a disk, and either can go back. Two copies of a key outbid each other for ever. It proves nothing about who listens there |
| **A signed address with no number, taken when a fresh token comes back from it** | There is no order to get wrong. The signature keeps third parties from naming addresses |

So an announcement is only a hint, and anyone may pass it on. That is how two validators find each other when both have moved.

**The old address has 6 s to object.** That makes every move 6 s slower. In return a second copy of a key cannot take peers from a first that answers,
so there is no flapping, and a validator can cost each peer one signature check in 6 s. A second copy that is waiting takes over within 22 s of the first one's end.

Each of six checks in the directory was taken out in turn, and each time one or two of its tests failed.

## Measured

`cargo xtask operate`: seven processes on loopback and two cores of a busy machine, at 500 transfers a second. The two later releases are made up, by edits to
the source: one reads a wire on which every message is backwards, and one writes it. Every transfer got its receipt.

| Drill | Slots missed | Wait: p99, most | And |
|---|---|---|---|
| Upgrade, through both, one validator at a time | 0 of 53 | 1.1 s, 1.7 s | A validator that was then put back two releases, and its peers, named each other as incompatible |
| Move, with one peer down | 0 of 19 | 1.9 s, 5.0 s | Its vote counted 16.3 s after it stopped. The absent peer knew 9.3 s after its start, and a wiped one 8.3 s |
| [Double](70-doubled-keys-and-thin-links.md) | 0 of 25 | 2.0 s, 4.9 s | The first copy stopped itself 0.4 s after a peer that still sent to it had started |

All three were run again after the mend below. With `--from` a commit that differed in 95 files, the upgrade went through four builds and missed 0 of 79 slots, with waits of 1.4 s and 5.2 s.
The move took 17.5 s, and the first copy stopped after 1.0 s. No slot was missed in either.

**Not measured:** a move among 1,200, where the pace of greetings adds up to 12 s, or over real delays. The directory's own tests go up to 120 validators, and to links of 1.9 s.

## What failed

- **A copy that took over went unheard for 34 s,** and failed the drill. The first copy had gone on from the second one's sequence number, so the second one's datagrams
  were within the replay window and already seen. Only those behind the window were answered with the highest number. Now all that look replayed are.
- Peers that had greeted each other together did so again together, which sent every greeting twice. The gap is now drawn at random.
