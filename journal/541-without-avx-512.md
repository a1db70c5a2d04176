# 541. Signatures and hashes without AVX-512

## The problem

Many rented hosts have AVX2, but not AVX-512 IFMA, and some also lack the instructions for SHA. They fell back on the libraries. At 30,000 a second that was 0.7 cores for signatures, and 6 µs a transfer for hashing inside the round.

## The design

The code above the arithmetic is now built twice, once for each set of instructions, and so are its tests. A trait would have needed `unsafe` around every operation, and would have left inlining to chance.

With AVX2 a field element has ten limbs of 26 and 25 bits. A register holds one limb of eight elements, so sums and blends take one instruction for all eight, and a product takes two rounds of four.

## The figures

All are from one shared Xeon that has every instruction, with the quicker ways switched off. **No older processor was tried.** Cells are three runs in turn.

| µs a signature, in batches of | 8 | 32 | 500 | 4,000 |
|---|---|---|---|---|
| The library | 40, 40, 41 | 36, 36, 35 | 23, 24, 25 | 20, 18, 17 |
| **AVX2** | 78, 78, 79 | 36, 33, 32 | 14, 15, 16 | 11, 9.3, 9.7 |
| IFMA | 17, 16, 17 | 7.4, 7.6, 7.1 | 3.3, 3.4, 3.5 | 2.6, 2.7, 2.7 |

So batches of under 32 stay with the library. We had counted on a third of the library's time, and got three fifths. The compiled product has no more instructions than were counted.

| ns a compression, in a level of parents | |
|---|---|
| The library, in software | 274, 489, 279 |
| **Eight lanes of AVX2** | 99, 71, 75 |
| The instructions for SHA | 61, 50, 41 |
| Sixteen lanes of AVX-512 | 39, 28, 27 |

The last is unchanged: the best of 25 runs took 22, and 21 before. By these figures, with AVX2 alone the peak needs about 0.45 cores for signatures, and a block about 3 µs a transfer. No drill was run that way.

## What failed

**Hints for busy keys' square roots** (c25a19d5). A table of 65,536 roots was believed only where a root fitted the curve, so it needed no lock. By counting, it would save 8%.
On 300,000 fresh signatures in batches of 600 it took 3.00, 3.05, 3.10, 3.12 and 3.08 µs, for 3.17, 3.18, 3.24, 3.13 and 3.29. That is not worth a global table in the verifier.

Batches of 1,200 took 2.85 µs there. They were left at 600, since a block that cites an unchecked batch waits for the whole job.
