# B19. A follower with an empty or old disk answered from the past, on one upstream's word

**How it showed.** One upstream was cut off or lied, and the other was slower or paused. The follower said `running`, with balances from before a receipt that it had given.
It also asked only one random upstream in a slot, so dead ones kept it `starting`.

**Cause.** The first status ended the start. But an upstream that is cut off does not know it.

**Fix.** A follower answers once a random challenge that it drew is in a final block: [the rule](../docs/protocol/starting.md#challenges), and `replica/src/challenges`. Each node on the way hashes its followers'
challenges together, and a leader begins its body with the last root. A block cannot hold a hash of what was drawn after it was made. No clock is read, no upstream is believed, and a dead one holds nothing up.

**What was not enough.** Three rules at the follower alone, each of which was broken.

| Rule | Broken by |
|---|---|
| Wait a slot for the other upstreams | The one that is well is paused for longer |
| An upstream is seen to move on | One that is cut off finds a neighbour that was cut off a little later. On real nodes a follower answered from height 5, when 17 had been final (`blackbox/edges/upstream_gains_old_blocks.py`) |
| Also, a final block was made after the start by the clock, and none is from its future | Old blocks in step with a slow clock. It also kept a follower waiting while its clock was wrong, or the chain's time was ([B84](B84-slow-clocks-that-are-put-right.md)) |

No such rule can do. Take a run in which a follower starts at time T with a right clock and honest upstreams, and so must answer. Start another later, with a clock that shows T, and let its upstreams answer from
their stores as those were from T on. Unless something that validators sign depends on the asker, it gets the same bytes at the same readings of its clock, and does the same.

**Other ways, which were weighed and not built.** Validators could sign the challenge with their highest round. That is a new use of the vote key, and takes a quorum with stores, since an honest signer may lag.
With a roll call for each upstream, 1,200 validators would each sign 1,200 times for one proof each. A field in the header would change every receipt, both clients and the bridge's contract.
The header commits to the body already, and no client reads that.

**Tests.** `a_replay_in_step_with_a_slow_clock_is_not_believed` was the expected failure. The rest of `sync`'s `upstreams`, the tests of `challenges`, the model `Upstreams`, and on real nodes
`followers_in_a_row_answer_and_are_ready_whatever_their_clocks_show`, `blackbox/edges/follower_answers_from_the_past.py` and the story `stale_upstream`.

By default the simulator's nodes draw no challenges, so its seeds are as they were. Once, with every validator made to draw as a real one does, 600 random scenarios broke no promise. That run also gave these times, in seconds.
The age is that of a validator's latest challenge that is met, just before the next is. The two of 1,200 were stopped before their ends.

| Scenario | Until it is met: median, worst | Age: median, worst |
|---|---|---|
| `full-healthy` | 2.0, 3.6 | 6.0, 7.9 |
| `full-byzantine` | 1.6, 6.0 | 6.0, 16.4 |
| `lossy-links` | 1.9, 4.4 | 6.0, 11.8 |
| `slow-links` | 13.9, 16.1 | 19.8, 22.2 |
| `slower-links` | 21.5, 24.9 | 28.3, 34.2 |

**Cost.** A body may begin with 34 bytes that older releases refuse, so the wire has version 3. Nearly every block has them, so an idle chain's bodies are no longer empty, and are stored, pruned and fetched like any.
Each validator sends two small messages one to four times a slot, and a leader answers each sender once. A follower answers after those times and a poll or two, a little later for each follower above it, and not at all if it starts during a stall.

**Left.** Clients at [far more than 2,048 addresses](B109-a-full-room-for-challenges.md) can slow the start of an upstream's followers. They do not start on a chain on which every challenge takes over 16 slots. That costs time, and no answer is wrong.

**Attacked.** No trail, skipped stamp, restart or pause was found that makes a follower answer from the past. Two ways to hold a sound one up were: [B108](B108-a-far-validator-is-not-ready.md) and [B109](B109-a-full-room-for-challenges.md).
Challenges came from a generator in the process, so a virtual machine that was restored with its memory would have drawn its old ones again. Each now comes from the kernel. That was found by reading, and has no test.
On real nodes, homes of fa403f5 were upgraded, receipts from before and after verified, and the last of six followers in a row was ready after 2.2 slots. A follower that is not upgraded stays `catching_up`.
One more cost showed: an archive that is away for longer than bodies are kept now has a gap on an idle chain too. No transfer is in that gap.
A scenario can now have `challenges`. With it, 300 random scenarios and 200 aimed power cuts broke no promise, nor any bound on what a peer may cost.

**Found by** the check of the promises, the audit of the node from outside and the audit of the clients, at 1f00fe2.
