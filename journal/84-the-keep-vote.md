# 84. The keep vote, sitting out, and the hurry

2027-01-05.

**The problem.** After a reboot, an exact image of an old disk looks like a power cut ([B2](B02-one-old-disk.md)). Its validator may have been locked on a block whose certificate nobody
who answers it has, and may have signed up to nine rounds further than they show. No rule for starting can tell, so the voting rules must leave less to forget.

**The design,** on top of [the mirror](B01-a-third-of-old-disks.md). [protocol.md](../docs/protocol/safety.md) and [liveness.md](../docs/protocol/liveness.md) have the rules.

1. **Keep (S9).** Once its head is synced, a validator says so. Nobody locks on a block until a quorum has. That binds to nothing, so S5, evidence and receipts do not change.
2. **Sit out (L12).** A validator that resumes with no mirror signs only skips for nine rounds. The others skip those with two certificates, but only once a round is lost anyway (L9).
3. **Hurry (L13).** The keep vote adds two hops, which links of 1.9 s cannot spare. There votes go to everyone, and rounds are shorter.

A resumer hears a bare quorum, itself included. With two thirds besides itself, 399 liars and its own old disk would be covered too. But then 800 validators of 1,200 would not outlast a power cut, which three tests require.

## What it costs

| | 1f00fe2 | With the keep vote |
|---|---|---|
| **16 real validators** on `world`, 3,000 transfers a second for 40 s, three runs each, at d697edf: p99 wait | 1,619 to 1,645 ms | 1,735 to 1,820 ms |
| The same: median finality | 472 to 488 ms | 560 to 624 ms |
| **Simulated,** at b708127. 1,200 validators on `world`: deliveries in a slot, and median finality | 98,000, 290 ms | 137,000, 382 ms |
| 40 validators, median finality on links of 0.5, 0.7, 1 and 1.9 s | 3.3, 4.6, 6.3, 11.7 s | 4.9, 6.7, 5.4, 10.0 s |
| Recoveries with none or a third crashed, all rows: late, and longest | 23 of 3,600, 42.9 s | 9 of 3,600, 23.9 s |
| A Byzantine third on `world` | 0 of 240, 12.3 s | 0 of 240, 11.3 s |
| A Byzantine third on slow links, which did not yet know the new messages | 149 of 360, over 120 s | 103 of 360, 91.3 s |
| Needed validators killed on links of 1.9 s: late, and longest | 1 of 180, 21.2 s | 0 of 180, 16.6 s |
| The same, but they lose power | 1 of 180, 21.2 s | 0 of 180, 19.9 s |
| The same on `world`: longest | 4.9 s | 6.0 s |

Both columns have the same seeds, from 8100000, on which nothing was tuned. Each round takes one more sync of the record. The wire has version 2, so all validators must upgrade together.
A new chain's first block is of round 10 or later. With slots of 1 s on `world`, rounds no longer fit in a beat, and about 20% fewer blocks are made.

**Reboots that follow each other closely on slow links are later than they were:** [B79](B79-a-quick-reboot-on-slow-links.md), [B80](B80-needed-while-sitting-out.md) and [B83](B83-restarts-in-a-skip-out.md).

**A hurry among 1,200 has not been run.** Its simulation did not end within 200 s. By arithmetic it is 4.3 million deliveries in a round. A clean tally of real shares takes 5.2 ms.
With 399 spoilt ones it takes 1.6 to 3.3 s of the core thread, after which their senders are ignored for 256 slots.

## Attacked

Independent attacks found two more ways to a conflict ([B2](B02-one-old-disk.md)), a lock that was not held ([B41](B41-a-lock-without-its-certificate.md)), and three ways to be late: [B81](B81-a-keep-certificate-for-one.md), [B82](B82-a-plea-to-half.md) and B83.
In 13,000 seeds of `explore --images`, over three commits, nobody honest signed a conflict and nothing forked. 24 of them recovered late, in 20 to 30 s.
Against colluders who know the new messages, none of 420 runs on `world` was late, though one took 19.9 s. On slow links 62 of 144 were, and the longest took 88 s.

| Not taken | Why |
|---|---|
| Skipping out alone | It leaves the forgotten lock: two broken variants of `Holding.tla` |
| Waiting whenever a certificate may be hidden, or no resuming without a mirror | That is how every stall looks, so a power cut would need an operator |
| Skipping out as soon as a starter asks | By reading, one liar who keeps asking would stop the chain |
| A hurry in any stall | Colluders and overloaded hosts could set it off. Only an answered probe does now, and a validator that is in no hurry sends only to those who ask |
