# Spreading a body ahead of its slot

*First written on 2027-01-04, in eb557a0.*

**The problem.** In [the baseline](24-baseline.md), a proposer cut its whole block at the start of its slot. Among 1,200 validators the
header had arrived after 167 ms, and the block was valid only after 1,200 (medians). In between, a megabyte was relayed and 12,000
signatures were checked, by everyone at once. For most of the slot the processors had little to do.

**The change (64d2919).** Once the slot before is justified, the next proposer knows its parent. So it cuts parts of its body early,
spreads them, and names them in previews, and the others execute them as they come. At the start of the slot only the last part is
left. A preview promises nothing: if the header differs, the block is executed from the start, and no voting rule changed.

**Measured** with 64 validators on 32 cores, `world`, 3,000 transfers a second, for 40 s. The commits took turns, three times.
[one-machine.md](runs/one-machine.md) has the commands and the other columns. Times are in ms.

| | d44d2b1 | 48f43b5, the parent | **64d2919** |
|---|---|---|---|
| Valid, p50 | 985, 996, 1,012 | 968, 987, 997 | 182, 204, 184 |
| Final, p50 | 1,219, 1,232, 1,240 | 1,200, 1,224, 1,232 | 373, 385, 370 |
| Final, p99 | 1,312, 1,307, 1,312 | 1,292, 1,341, 1,308 | 493, 504, 478 |
| Wait, p99 | 5,268, 5,277, 5,283 | 5,248, 5,276, 5,288 | 4,438, 4,459, 4,439 |
| Cores for each validator | 0.146, 0.145, 0.146 | 0.140, 0.144, 0.145 | 0.163, 0.161, 0.162 |
| Most MB | 180, 178, 173 | 181, 180, 173 | 162, 165, 162 |

With 1,200 validators on 237 two-core hosts, once each, p50 / p99. The second build also had AVX-512 for signatures, so this
comparison is not of the one change.

| | Valid | Justified | Final | Wait, p99 |
|---|---|---|---|---|
| d44d2b1 | 1,200 / 2,082 | 1,386 / 1,864 | 1,540 / 2,133 | 8,134 |
| 64d2919 | 311 / 523 | 421 / 593 | 536 / 720 | 5,113 |

**What it costs.** About 12% more processor time. Smaller batches of signatures cost more for each, and the state is hashed
after every part, but we did not measure how the 12% divides. A proposer that does not know its parent in time gains nothing.

**What it left.** At 1,200 the goals of 0.5 s and 4.5 s were still missed: [26-the-last-part.md](26-the-last-part.md) goes on. And at
6,000 a second the proposer's intake collapsed under renewed duplicates, for which e171f5f was written. Among 64 validators
that commit saves 7% of the processor time and no waiting, since there its parent does not collapse either.
