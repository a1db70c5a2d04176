# 626. Recovery with lanes

2027-01-10.

**The question.** The manual's odds for promise 5 were [measured before lanes](161-recovery-with-twenty-beats.md). Do they still hold?

**Answer.** The time to recover is about the same, by a sample that is a quarter as large. But **three runs lost transfers that a node had accepted** (B1810).

`tessel-lab recovery --validators 40 --seeds 5 --first-seed 1610000 --out OUT` ran at edef8cbb, one seed at a time, which is before [the remedies for an overload](408-an-overload-that-feeds-itself.md). A seed takes ten minutes of a core.
Each row has 20 runs: five seeds, after each of the four kinds of trouble. The runs of one seed share their leaders, so they are not independent.

| Faulty | Network | First final block after over five slots | The longest, s | A gap of over five slots in the next minute |
|---|---|---|---|---|
| none | `world` | 0 | 0.8 | 0 |
| none | `third_slow` | 0 | 6.6 | 0 |
| none | `uniform` | 0 | 3.7 | 0 |
| none | `fixed` | 0 | 8.6 | 0 |
| crash | `world` | 0 | 2.4 | 0 |
| crash | `third_slow` | 0 | 9.0 | 0 |
| crash | `uniform` | 0 | 11.4 | 0 |
| crash | `fixed` | 0 | 11.2 | 0 |
| byzantine | `world` | 0 | 1.3 | 0 |
| byzantine | `third_slow` | 1 | 37.2 | 14 |
| byzantine | `uniform` | 0 | 13.0 | 5 |
| byzantine | `fixed` | 0 | 12.0 | 18 |

With saboteurs on slow links, 1 of 60 was late and 37 of 60 had a gap. Before lanes that was 10 of 240, and 40 of 48. The chains differ, so a seed draws other leaders, and the difference shows no gain.

## B1810: accepted transfers that were lost

Three of those 60 runs broke `NotLost`, and no run broke any other promise. The load was ten transfers a second.

| Seed | `--before` | `--network` | Transfers lost |
|---|---|---|---|
| 1610001 | `chaos` | `third_slow` | 20 |
| 1610002 | `healthy` | `fixed` | 35 |
| 1610002 | `split` | `fixed` | 2 |

*Lost* means that a transfer was unpaid when the run ended, though five blocks of honest leaders had room for it. So it is more than [late finality](B61-colluders-on-slow-links.md), and the second run had no gap of five slots.
`sim` on that run's scenario also broke `NotLost`, with other counts. Of four transfers that I looked at there, three had no answer after two minutes, and one was paid after 132 s. Release 0.3.0 lost nothing on the second run, so lanes brought it.
To repeat one, add `--faulty byzantine --seeds 1` and that row's options, and `--scenarios` for a scenario that `sim` can run.

**The cause.** A node counts a packer's faults as a longer way to it, by 0.8 s at most. The liars were near and the honest packers 1.9 s away, so parcels went from one liar to the next for ever.
Faults now cost more in step with the round trip to the farthest third of the packers, once that is over 0.4 s. The three runs then lose nothing, and `sim` on the second pays 1,235 of 1,235, for 149.
`b1810_…` in `crates/lab/tests/links.rs` has twenty validators. On three seeds it paid 108 to 166 of 500 before, and all of them after.

I nearly missed it. The command prints a broken promise between the table's rows, and not in its summary, and I had read only the summaries.
