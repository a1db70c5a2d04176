# B1400: a node takes a packer's word that its transfers are packed

2027-01-10. Open.

## How it showed

40 simulated validators on `world`, 3,000 transfers a second for 60 s, with 13 running `sabotage`:

| Rules | p50 | p99 | Unanswered |
|---|---|---|---|
| 7 | 3.3 s | 11.8 s | 0 |
| 8 | 5.4 s | 37.8 s | 43 |

No promise broke. The slowest transfers missed 18 to 24 blocks.

## The likely cause

A saboteur's lane answers `Taken`, and its shards go nowhere. The node learns of that only when four final blocks and half a slot have left the transfer out (P2), and under sabotage a block takes over a second.
It then avoids that packer, but five of the sixteen are Byzantine, and each node finds each of them by itself. A wallet whose transfers enter at several nodes waits for the unluckiest.
This is from reading the blocks and the rules. No run has isolated it.

## What should mend it

The node receives every lane itself. So it can wait to see its transfers in a batch that it holds, and try another lane within a round trip. A packer that feeds only that node would still pass, which needs the leaders' word of what they lack.

**Fixed** in [404](404-defending-the-lanes.md), with tests in `crates/lanes/tests/lanes/carrying.rs`.
