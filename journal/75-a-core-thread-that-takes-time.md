# A core thread that takes time

**The problem.** The attacks of [entry 53](53-pulling-pieces.md) were invisible to the simulator: it had no inbox, and a step took no time.
And one was left open: 399 forged certificates held a shard for up to 0.69 s, against a target of 0.5.

## The model

The inbox is now `replica/src/inbox.rs`, with no lock and no clock, and both hosts run it. An honest node's step takes the time below, and its outputs leave when it ends.

| | Measured | Charged |
|---|---|---|
| A check, for 1 and for 801 signers | 0.97 and 1.2 ms | 1 ms, and 0.3 µs a signer |
| Signing | 0.29 to 0.33 ms | 0.3 ms, and the signer's sync |
| Adding 801 shares | 1.4 ms | 1.8 µs each |
| The inbox and decoding | 0.3 to 0.4 µs a message | With the next |
| The replica's step at the peak, mean: a vote, a shard, forwarded transfers, a proposal | 1.5, 1.4, 6.8 and 9.8 µs | 5 µs, and 1 ns a byte |

The first four are from `cargo xtask siege costs`, and the last from a throwaway timer in the simulator. Handling a job's result took 0.1 ms on average, and is charged
only 5 µs. Publishing to the API is not charged. Timing each real step would miss none of that, but no seed would replay.

| `scenarios/rounds`, seed 1, p50 / p99 in ms | Wait before | After | Finality before | After | CPU of the run, s |
|---|---|---|---|---|---|
| `healthy` | 1,086 / 1,634 | 1,090 / 1,639 | 494 / 642 | 498 / 645 | 280, then 311 |
| `third-down` | 1,404 / 2,584 | 1,408 / 2,587 | 849 / 1,871 | 851 / 1,917 | 288, then 298 |
| `peak-sabotage` | 7,573 / 26,222 | 5,741 / 22,896 | 1,698 / 6,463 | 1,663 / 5,910 | 588, then 591 |

Each is one run on a busy machine. Under `sabotage` the two runs take different courses, so the gain there is likely chance. 600 seeds of `explore` took 103 s of CPU before, and 120 s after.

## A few who stand for 399

Six attackers cannot keep a core busy, and `explore` cannot afford 1,200 validators. With `stands_for` the inbox is as wide as for 1,200, an attacker's messages and failed checks take
as long as they would from each of those that it stands for, and it is charged as one of them. Real copies would take hundreds of times as long to simulate, and were not tried.
The price is that 399 forgeries become one long step. So the meter counts only work that *begins* while a message waits. [Its bounds](206-details-that-left-the-manual.md#what-the-simulator-checks) are for all colluders together.

## Shards before signatures

A peer is charged afterwards, so each colluder gets one message through, whatever it costs. And the sender chose its priority.

| Option | |
|---|---|
| A cheaper check | Adding keys is a fifth of it. 399 would still take 0.4 s on an idle machine |
| Checking on a worker | A signal is read after its certificates, so every message would need a place to wait |
| Sharing time between the priorities | Forgeries would come at the shards' priority |
| **A message's kind decides its lane, and what cannot cost a check goes first** | A shard waited 6 and 4 ms in two runs of the same attack |

**Not mended:** a vote or a header still waits behind those forgeries, once in 256 slots. **Not measured on a real node:** a flood in the shards' own lane, which only the credit bounds.
**Calculated:** among 1,200, one check puts an honest leader in debt, and a flood could then hold its next messages for about a second. And the honest voter whose share
completes a spoiled quorum is charged for the whole search, which can keep it in debt for half an hour.

## What `explore` finds again

`cargo xtask refind`, once, before the later changes to starting and fetching. The audits' findings had `--first-seed 81000000 --seeds 2400`, and the three attacks
`--first-seed 83000000 --seeds 6000`, of which about one in eleven is a siege. Every entry applies and builds.

| Finding | After seeds | Seen as |
|---|---|---|
| 17, the junk vote | 1,199 | Too many checks fail on the core thread |
| 18, parking. Long messages are gone, so it is the inbox's room that goes to whoever comes first | 7 | An honest peer finds no room |
| 19, credit spent together | **Missed,** with only the pooling out. Then 583 on the same seeds, by hand, with shards behind signed messages again as well | Colluders take 0.51 s ahead of a shard, which is barely over the bound |
| 1 | Its guard fails | No run can show it, since nothing is executed before its header |
| 2 | **Missed** | Only a near round's leader can now send junk. Whether any seed can still show it is not known |
| 4, 7, 10 | 1 each | A resumer's marks are too low; no recovery; an announcement by one who does not collect |
| 5 | 184, but **doubtful** | A late transfer. That also happens with every fix in, and it is no conflicting vote |
| 6 | 736 | No recovery |
| 8 | **Missed** | It took 2,396 seeds in entry 41, so this search was too short to tell |
| 9, 13, 16 | 182, 1,250, 130 | Too many replies; an honest block is late; too low a fee |

**A wrong guess: that forging at random would find the junk vote.** It was missed in 2,000 seeds, and with more forgeries in over 3,400. A victim checks only the first forgery, and that was
probably nearly always of another kind. Now a crowd's plan chooses its one forgery. That, and the three checks, were written with the attacks in sight.

**Open, with every mend in.** Of 365 scenarios in `explore --sieges --first-seed 84000000 --seeds 4000`, three fail. In 84000478 and 84000878 colluders took 0.65 and 1.01 s
ahead of an honest message in the shards' lane. Its sender was probably in debt, but they were not traced. 84002966 breaks `inclusion`, and so do 83002894, 81000577 and 81001063 with `--unscripted`.
In the last two, restarted validators do not vote for a minute.

## Seven seeds that failed

They were traced on 9b6c5eb. With only the changes below, six pass there. The first needs the inbox's time of arrival, and passes with it.

| Seed | What happened | At fault |
|---|---|---|
| 51008371 | A node that was paused for 236 s found 324 real certificates in its socket, and their honest sender was charged for all at once | The meter. It now goes by when a message came |
| 51012016 | Requests for shards were let in while the ration lasted, and each was charged for cutting 2 MB only once it was served. 60 were served in two seconds | **The node.** It now drops what waits once the ration is spent |
| 51009655, 51009835, 51013164 | Others voted to skip a restarted leader's round, 4 to 6 s before it proposed. The skip was complete before its header came, so nobody there executed the block | The check, which is of delays. The rules do lose that round |
| 51016613 | Five attackers of seven all repeated their votes to one honest validator, who announced the certificate | The check, which assumed under a third |
| 51004340 | The only honest node stored the evidence, and the scenario then restored an older disk | The check. It now verifies what was on that disk |
