# 141. Wallets' signatures in eight lanes

## The problem

At 10,000 transfers a second a block of 2,000 comes five times a second, and every validator checks every signature before it votes. The library took
13.4 µs for each with its AVX-512 backend, which only a compiler flag turns on, and 18.3 without. That is 27 to 37 ms of a round of 200, and more where validators share cores.

## Options

| | µs a signature, in batches of 2,048 | |
|---|---|---|
| The library, AVX2 | 18.2 to 18.4 | The fallback. Its square roots are scalar, and it has no call that takes several. Cached keys gained a quarter in an earlier trial, for more memory than the state |
| The library, AVX-512 | 13.3 to 13.8 | Needs `rustflags`, which `cargo install` does not read |
| The crate `ed25519-simd` 0.1.0 | Not measured | By its documents it compiles only if the whole program is built for AVX-512, and has no fallback |
| **Our own, with IFMA** | **2.4 to 2.7** | Chosen when the program runs |

`cargo bench -p tessel-ed25519`, on a shared Zen 5, with every key different. Each cell is the range of three runs, taken alternately.

| Batch | 1 | 2 | 8 | 32 | 128 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|
| Library, AVX2. Alone it takes 42 to 45 | 50 to 52 | 37 to 38 | 22 to 23 | 23 to 25 | 19 to 20 | 19 | 18 |
| Lanes | 60 to 62 | 32 to 34 | 9.3 to 9.8 | 5.0 to 5.1 | 3.6 to 3.7 | 2.7 to 2.8 | 2.4 to 2.5 |

## The design

Sixteen points are decoded at once. In the bucket method each lane is another digit of the same point, so lanes never meet in a bucket. Hashes and scalars stay the libraries'.
Two types, `Tight` and `Loose`, carry the bounds on limbs, so a missing carry does not compile. It is safe Rust but for the one call that enters it.
Digits have 4 bits or 8. A third width of 6 would gain a tenth near 200 signatures, by counting additions, and was left out.

**The roofline.** A signature takes two square roots of 251 squarings, at 30 multiplier instructions for eight, and six bucket additions of 350. That is about 4,000 instructions, or 0.8 µs at two
a cycle and 2.6 GHz. The carries and additions around them about double it. SHA-512 and the scalars take about 0.8 µs, one at a time. They are the next gain, and would be more code that decides validity.

## How it was checked

- The field against big integers, with limbs at their bounds. Decoding in every lane against `curve25519-dalek`, with every y from p on. Sums of products with extreme digits and points of small and mixed order.
- Whole batches against the library's verdict on each signature: 100,000 seeds of nine batches each, of which eight have one signature spoiled. None differed. `TESSEL_BATCHES` runs more.
- The ZIP 215 and Wycheproof vectors, each at 19 places of a batch.
- The fuzz target `signatures` ran its 3,000 fixed mutations. It has not run under libFuzzer.
- Six planted faults were each caught: a cofactor of 4, an `s` that is not reduced, equal weights, half the bias in a subtraction, one lane's root unchecked, and a digit's carry off by one.
- A second reader, a model that had not written it, went through it line by line and found no fault.

**A wrong guess.** The first threshold for digits of 8 bits was 384 points, from a count of additions. Batches of 200 then took 3.6 µs where those of 190 took 3.1, so it is 600.
