# 446. Wallets' signatures, with lazy scalars

## The problem

At 30,000 transfers a second, signatures are the largest part of a validator's work. They come 300 to 1,500 at a time, and with Zipf senders about two thirds of a batch's keys differ.
In [the eight lanes](141-signatures-in-eight-lanes.md), the sum of points took 48% of the time, square roots 23%, and hashes and scalars, one at a time, 26%.

## Each change by itself

All four builds ran in one process, on the same batches in turn. Each cell is µs a signature, the median of 100 batches, on a shared Zen 5.

| Batch | 32 | 100 | 300 | 500 | 1,000 | 1,500 | 4,000 |
|---|---|---|---|---|---|---|---|
| Before | 4.81 | 3.55 | 3.09 | 2.55 | 2.36 | 2.78 | 2.28 |
| SHA-512 in eight lanes, and a key's factor is reduced once | 4.31 | 3.04 | 2.57 | 2.02 | 1.80 | 1.97 | 1.58 |
| And rotations, to multiply by 19 | 4.12 | 2.92 | 2.46 | 1.94 | 1.74 | 1.90 | 1.51 |
| And points are sorted by digit | 3.88 | 2.82 | 2.10 | 1.86 | 1.68 | 1.86 | **1.64** |

The compiler had turned our shifts and additions back into a 64-bit multiplication by 19, which takes two multiplier instructions and more shifts. It leaves rotations alone.

With sorted points, a lane keeps one running sum and notes it after each size of digit. That halves the additions for the buckets, so digits of eight bits pay from 180 points, and not from 600.
**We expected a quarter from it, and got 2 to 15%.** At 4,000 it loses, probably since the points no longer fit the second-level cache. It was kept for the usual sizes.
A first form compared vectors to find the next note, and its late branch took a tenth of the sum's time.

## Not built

- **Kept keys.** A table of decoded keys would save about 0.15 µs, by counting, less its own cache misses.
- **Weights of 64 bits** would save a sixth of the sum, and weaken the bound on a forgery.
- **Anything for processors without AVX-512.** There the library takes about 18 µs, or 0.55 cores at the peak, which four cores carry.

An addition is now about 1,250 instructions, of which 350 are multiplications and nearly as many move limbs to and from the stack.

## How it was checked

The tests of entry 141 stand, and one of their calls now passes a point for each lane. New ones compare the hashes and the factors with the libraries', the latter up to 70,000 of the largest products.
The ZIP 215 and Wycheproof vectors pass, and 4,000 more seeds of whole batches agreed with the library.
Four planted faults were each caught: a loose bound on `s`, a factor with a word too few, a short message hashed in lanes, and a note that is left out. No second reader has gone through it.
