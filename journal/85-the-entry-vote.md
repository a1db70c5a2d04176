# 85. The entry vote

2027-01-05.

**The problem.** With [the keep vote](84-the-keep-vote.md), a validator that resumed with no mirror sat out nine rounds, and the others had to agree to skip them all. That *skip-out* was patched three times, gave colluders a lie to tell
([B82](B82-a-plea-to-half.md)), and was still late on slow links: [B79](B79-a-quick-reboot-on-slow-links.md), [B80](B80-needed-while-sitting-out.md) and [B83](B83-restarts-in-a-skip-out.md). So the design changed.

**Why nine.** A skip certificate may lie eight rounds past any that its signers hold, and be known to one validator. That one could then vote in a round of which no answer would tell.
After a justified block it cannot, since the keep votes show that a quorum has got there.

**The design.** The same now holds after a skip (S10): a quorum must say that it has entered the round before anyone votes for its block. A resumer so sits out only the round that it finds, and needs nothing special of the others.
The skip-out is gone, with its question, its rest and its reminders.

Proposals do not wait for that quorum, which would cost a hop after every skip. So such a resumer still leads none of the nine rounds. Its answers to pings say so, and L9 skips those rounds as a dead leader's.

| Smaller changes, each from a traced run | Bug |
|---|---|
| A resumer may finalize the round before the one that it finds. It votes to skip that one as soon as it has voted in it | [B55](B55-one-restart-on-slow-links.md) |
| A late certificate makes validators wary only if a block has passed over it | B55 |
| Each round of a run gets a skip vote, and the last is repeated too | B83 |
| One that catches up in small steps counts as having been behind | [B54](B54-late-with-nobody-byzantine.md) |
| A block that passes over the head on slow links gets no vote, which would forfeit finalizing the head | B54 |
| Only the next leader goes on counting a skipped block's votes, and waits only for recent ones | B54 |
| With a hop of over 1.5 s, a round whose header has come allows no time for the leader to fetch | B79 |

## What it costs

| | fa403f5 | With the entry vote |
|---|---|---|
| **16 real validators** on `world`, 3,000 transfers a second, three runs each, at 0b17ba7. Healthy: median wait | 1,184 to 1,193 ms | 1,156 to 1,201 ms |
| The same with five down: median wait, and p99 | 1,639 to 1,715 ms; 2.6 to 3.5 s | 1,627 to 1,698 ms; 2.8 to 3.6 s |
| **Simulated,** at 55ff3f9 with slower repeats under strain. Two to five restarts, power cuts and losses in a row, on links of 1.9 s: late, and longest | 26 of 200, 53.6 s | 4 of 200, 20.7 s |
| A Byzantine third on slow links, seeds from 8500000 | 97 of 360, 74.9 s | 90 of 360, 117.7 s |
| The same on `world` | | 0 of 120, 11.5 s |
| Recoveries with none or a third crashed, all rows, the same seeds | | 0 of 3,200, 20.0 s |

Other seeds were worse in the last row: 5 of 3,200 at 6625039, by up to 7.6 s, 3 of 1,280 at 1797a72, and 1 of 480 at 55ff3f9. That makes 9 of 8,160 in all.

**Attacked.** The models found no fault of safety, nor did 8,000 seeds of `explore --images`. Attacks found four ways to be late or to stop: [B100](B100-a-lost-entry-vote.md), [B101](B101-a-repeated-vote-raises-no-doubt.md),
[B102](B102-behind-by-turns.md) and [B103](B103-only-colluders-lead.md). An independent tester then tried the last two mends and the two changes of pace on seven real validators, with no colluders. Three of those 8,000 were late, each with an image of a record that had been given up, which the lab still counts in the quorum.
Seed 471 of `lab/tests/sim.rs` was 88 ms late: a leader was wiped after it had answered a ping. One that says that it cannot lead now counts as silent from that ping on.
In that tester's runs, 12 restarts of a coming leader, two with an empty disk, left no gap in finality over 1.8 s. With a third down on links of 1.35 s, where a header no longer ends a round early, 14 reboots left none over 13.9 s.

Each round after a skip takes one more vote, one more sync of the record, and about eight more deliveries for each validator, or one to everyone in a hurry. Its block gets votes up to two hops later.
The wire has version 3.

| Not taken | Why |
|---|---|
| Answers that name the sender's highest skip vote | A resumer would still sit out two rounds or more, so the others would have to be asked to skip them |
| Leaders that wait for the entry certificate | A hop after every skip, to save one after a power cut of all |
| Sending open votes again to whoever begins to hurry, or after a leader's call | Neither made a late run of 300 timely |
