# 161: recovery with twenty beats

Is promise 5 worse on slow links with twenty beats, deputies and hubs? `tessel-lab recovery --validators 40 --seeds 20 --first-seed 1610000`, each program with its own defaults.
Each cell has the runs over five slots, and the median and the longest in seconds. The two chains differ, so a seed draws other leaders in each.

At 70997b8e, which is before one drawn collector was kept beside the hubs:

| Faulty | Network | After `healthy` | After `split` | After `swap` | After `chaos` |
|---|---|---|---|---|---|
| none | `world` | 0 (0.2 / 0.6) | 0 (0.3 / 0.7) | 0 (0.5 / 0.6) | 0 (0.5 / 1.3) |
| none | `third_slow` | 0 (3.8 / 8.8) | 0 (4.1 / 9.6) | 0 (4.5 / 5.8) | 0 (6.0 / 17.4) |
| none | `uniform` | 0 (2.0 / 4.4) | 0 (1.8 / 5.0) | 0 (2.6 / 3.4) | 0 (3.4 / 8.3) |
| none | `fixed` | 0 (5.7 / 9.6) | 0 (6.6 / 11.9) | 0 (5.8 / 6.9) | 0 (9.6 / 13.6) |
| crash | `world` | 0 (0.4 / 1.1) | 0 (0.4 / 1.1) | 0 (0.9 / 1.2) | 0 (0.6 / 3.9) |
| crash | `third_slow` | 0 (5.7 / 9.6) | 0 (5.8 / 11.5) | 0 (7.0 / 9.9) | 0 (8.0 / 12.1) |
| crash | `uniform` | 0 (2.8 / 7.0) | 0 (2.8 / 12.9) | 0 (4.8 / 6.4) | 0 (4.0 / 9.3) |
| crash | `fixed` | 0 (5.7 / 9.7) | 0 (7.2 / 12.2) | 0 (7.4 / 11.6) | 0 (9.4 / 17.1) |
| byzantine | `world` | 0 (0.4 / 1.6) | 0 (0.4 / 1.3) | 0 (0.9 / 4.5) | 0 (0.5 / 1.2) |
| byzantine | `third_slow` | 1 (6.4 / 27.9) | 4 (5.9 / 36.7) | 0 (8.5 / 17.2) | 2 (6.1 / 73.9) |
| byzantine | `uniform` | 0 (3.7 / 10.6) | 0 (3.1 / 18.1) | 0 (4.8 / 7.8) | 0 (3.9 / 14.3) |
| byzantine | `fixed` | 0 (6.9 / 10.7) | 2 (7.9 / 44.5) | 0 (7.3 / 11.1) | 1 (8.0 / 23.8) |

At bc055182:

| Faulty | Network | After `healthy` | After `split` | After `swap` | After `chaos` |
|---|---|---|---|---|---|
| none | `world` | 0 (0.7 / 1.1) | 0 (0.9 / 1.2) | 0 (0.5 / 0.8) | 0 (0.6 / 1.2) |
| none | `third_slow` | 0 (8.3 / 8.9) | 0 (9.9 / 13.4) | 0 (7.8 / 18.4) | 1 (6.4 / 25.2) |
| none | `uniform` | 0 (4.9 / 5.4) | 0 (5.4 / 7.8) | 0 (4.4 / 5.3) | 0 (4.3 / 6.8) |
| none | `fixed` | 0 (9.9 / 10.4) | 0 (12.0 / 12.6) | 0 (8.3 / 10.4) | 0 (10.0 / 16.7) |
| crash | `world` | 0 (1.4 / 2.9) | 0 (1.4 / 5.2) | 0 (1.3 / 2.6) | 0 (1.0 / 4.0) |
| crash | `third_slow` | 0 (10.6 / 16.5) | 0 (12.8 / 17.3) | 0 (11.7 / 17.2) | 0 (8.6 / 17.5) |
| crash | `uniform` | 0 (7.4 / 12.8) | 0 (8.7 / 14.6) | 0 (8.1 / 14.5) | 0 (4.8 / 14.2) |
| crash | `fixed` | 0 (10.1 / 15.2) | 0 (12.6 / 14.9) | 0 (13.0 / 18.3) | 0 (11.3 / 18.0) |
| byzantine | `world` | 0 (1.4 / 11.5) | 0 (1.3 / 12.9) | 0 (1.8 / 8.4) | 0 (0.8 / 8.1) |
| byzantine | `third_slow` | 15 (28.5 / 96.8) | 14 (26.0 / 69.7) | 13 (23.7 / 84.5) | 6 (8.2 / 48.9) |
| byzantine | `uniform` | 3 (10.9 / 29.7) | 4 (8.4 / 61.1) | 9 (16.0 / 76.2) | 2 (4.9 / 25.1) |
| byzantine | `fixed` | 7 (10.2 / 68.5) | 9 (12.4 / 69.4) | 8 (17.9 / 56.0) | 3 (8.5 / 53.1) |

## Most of that gain is not real

A median of 5.7 s on links of 1.9 s is three hops, and a new block needs five. The table stops at the first final block. With twenty beats one is nearly always justified and not yet final when the trouble
begins, and that needs no leader afterwards. So I ran the slow rows of the first four seeds on for a minute, and counted the runs with any gap of over five slots:

| A third are | b7ab162e | bc055182 |
|---|---|---|
| Crashed | 0 of 48 | 0 of 48 |
| Byzantine | 40 of 48 | 41 of 48 |

So by this sample promise 5 is no worse on slow links, and no better.

With 13 of 40 dead for 500 s, one seed each, the wait's p50 and p99 were 15.8 and 35.5 s on `fixed` links, against 15.7 and 29.6 at bc055182. On `uniform` they were 11.1 and 26.5, against 11.2 and 28.7.
The same comparison with only five slow validators found [B324](B324-a-few-needed-askers.md), while the table of those rules had no late run without Byzantine validators.
**The table should wait for a block that was proposed after the network settled.** That is not done, since tests hold seeds that were found with the present measure.

## Random scenarios

`explore` ran 500 seeds from 161000000 at 92199bc5, and the next 500 at 70997b8e, both with the new tactics of `snare`. Three failed a check, all by [B325](B325-a-returning-leader-and-its-deputy.md). Two of the 601 with Byzantine
validators were held up for over five slots. The aim was 20,000 seeds, and the machine had time for 1,000.

## The larger samples with four beats

These stood in the manual, and are from d2da58e.

| Just under a third of 40 validators are | Late | Longest run |
|---|---|---|
| honest too, or crashed | **0.24%** (38 of 16,000), all on links of up to 1.9 s | 37.1 s |
| Byzantine, on the `world` network | **none** of 400 | 16.6 s |
| Byzantine, on links of up to 1.9 s | **44%** (525 of 1,200) | Some had not recovered after 120 s |

With [the present rules](85-the-entry-vote.md), in smaller samples, the three rows were 0.11% (9 of 8,160, up to 27.6 s), none of 340, and 30% (258 of 864, up to 118 s).

`tessel-lab recovery --validators 40 --seeds 500 --first-seed 940000 --faulty crash --out OUT`, and likewise `none`, and `byzantine` with 100 seeds. That was at d2da58e, on seeds that the rules were not
tuned on. [lab.md](runs/simulations.md#the-rows-of-the-recovery-table) explains the rows. Each cell has the runs over five slots, and then the median and the p99 in seconds. The rows of one seed share their leaders, so their failures are not independent.

| Faulty | Network | After `healthy` | After `split` | After `swap` | After `chaos` |
|---|---|---|---|---|---|
| none | `world` | 0 (0.6 / 1.1) | 0 (0.8 / 1.1) | 0 (0.6 / 0.9) | 0 (0.5 / 2.4) |
| none | `third_slow` | 0 (6.3 / 8.7) | 2 (6.6 / 14.3) | 10 (6.3 / 22.4) | 0 (5.9 / 14.7) |
| none | `uniform` | 0 (4.1 / 4.7) | 0 (4.4 / 5.2) | 0 (4.1 / 5.8) | 0 (3.7 / 7.1) |
| none | `fixed` | 0 (10.0 / 11.8) | 0 (11.9 / 12.3) | 0 (9.6 / 13.9) | 0 (9.8 / 16.6) |
| crash | `world` | 0 (1.0 / 2.7) | 0 (1.1 / 5.4) | 0 (1.2 / 5.1) | 0 (0.9 / 5.1) |
| crash | `third_slow` | 0 (10.0 / 17.2) | 0 (10.4 / 19.5) | 11 (12.0 / 21.3) | 3 (9.4 / 19.8) |
| crash | `uniform` | 0 (6.1 / 12.2) | 1 (6.6 / 14.1) | 0 (6.8 / 14.6) | 1 (5.7 / 14.6) |
| crash | `fixed` | 0 (10.1 / 17.1) | 0 (12.0 / 16.9) | 6 (16.3 / 21.6) | 4 (11.7 / 19.8) |
| byzantine | `world` | 0 (1.0 / 7.3) | 0 (1.0 / 11.2) | 0 (1.3 / 7.4) | 0 (0.8 / 6.7) |
| byzantine | `third_slow` | 81 (49.4 / 106.7) | 81 (33.4 / 100.1) | 75 (44.4 / 120.0) | 50 (10.0 / 100.0) |
| byzantine | `uniform` | 19 (10.5 / 37.2) | 21 (6.4 / 54.2) | 46 (18.0 / 63.6) | 13 (6.4 / 44.7) |
| byzantine | `fixed` | 25 (10.2 / 104.0) | 45 (11.8 / 104.9) | 47 (13.3 / 120.0) | 22 (11.8 / 75.4) |

At dbc0e47, with seeds from 930000, the three figures were 0.26%, none and 39%.
