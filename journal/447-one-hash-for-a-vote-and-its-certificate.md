# 447. One hash for a vote and its certificate

## The problem

In each round a validator signs three votes, and checks a header and three certificates. At four rounds a second that is the largest cost of a lightly loaded validator among 1,200.

## What was done

A certificate's message is the one that this validator has just signed, so the point that it hashes to is kept. Both pairings of a check also share one Miller loop, where the library's call runs two.
Each figure is the median of 300 in one process, on a shared Zen 5.

| | µs |
|---|---|
| The library's check | 1,314 |
| With one loop | 1,211 |
| And with the hash kept | 1,004 |
| Signing, unchanged | 411 |
| Adding the keys of 400 absent signers, unchanged | 136 |

A round goes from 6.9 ms to 5.9. That takes two unsafe calls into the library, which offers neither step alone in its safe interface.

**Summing keys was a wrong guess.** It is a tenth of a check, since the absent are already taken from the total. Tables for each eight signers would save about 1 ms a second, for 3.7 MB.

A collector adds 800 shares once it has a quorum. The library's addition of many points at once takes 1.9 ms for that, decoding included, where one by one took 2.8.

## What stands in the way

Of the 1,004 µs, the final exponentiation takes 411, the loop about 500, and decoding the signature 90. A pairing in AVX-512 lanes might halve that, by counting multiplications.
It would be our own code that decides what is final, for about 8 ms a second, and was not built.

## How it was checked

A test compares signatures and verdicts with the library's, for kept and new messages, two domains, the identity as key and as signature, and points outside the group. Wycheproof's vectors pass.
It fails if the kept hash ignores the domain. At first it passed without the guards against the identity and for the subgroup, since none of its points would pass the pairing anyway.
It now asks the guards directly, and fails without any one of them. No second reader has gone through it.
