# 153. The SDK's speed

2027-01-08.

The SDK read seven empty blocks a second, and new chains make five. A certificate took 45 ms in plain JavaScript, and a block has up to three.

## The libraries

Each was timed by itself, on one core.

| Microseconds | noble, as before | mcl (WebAssembly) | blst (native) |
|---|---|---|---|
| One certificate | about 45,000 | 7,300, as the sum of its steps | 1,050 |
| Adding 800 keys | | 3,470 | 450 |
| 20 together, with the library's threads on 8 cores | | | 3,100 |

| Microseconds | Before | Chosen | Also tried |
|---|---|---|---|
| An Ed25519 signature | noble, about 1,400 with the checks | `node:crypto`, 27 | libsodium in WebAssembly, 35. The trial crashed Node.js 20 until sodium-native was taken out |
| SHA-256 of 65 bytes | noble, 0.65 | noble for bytes, and `node:crypto` for hex, 0.43 | `node:crypto` for bytes, 0.83; hash-wasm, 0.80 |
| Reading an address | scure, 1.67 | @exodus/bytes, 0.58 | |

mcl alone would have served browsers too. But a receipt among 1,200 would take about 10 ms, and its start is asynchronous, so the package could no longer be loaded by `require`.
So Node.js has blst, and browsers keep noble, which needs no WebAssembly and is enough for one payment.

**A wrong guess** was that blst would also check a genesis. Its bindings fix the tag under which messages are hashed, and proofs of possession have another. mcl takes 6 ms for each validator, so it runs in threads.
A thread only ever marks keys as passed. The main thread checks all others with noble, as before, so the threads add no way to hang and no new error.

## What each change gained

`test/speed.drill.ts`, among 1,200 validators. Old and new ran alternately, three times, on cores that were several times overloaded. So these are milliseconds of processor time.

| | Before | After |
|---|---|---|
| 100 receipts: blst | 4,544, 4,076, 3,985 | 282, 333, 389 |
| 100 nearly empty blocks: blst alone | 13,023, 14,849, 12,543 | 714, 696, 800 |
| The same, in batches of 16 certificates | | 463, 509, 547 |
| 50 blocks of 2,000 transfers: all changes | 8,849, 10,377, 10,182 | 1,233, 1,547, 1,243 |

Less its certificates, the last row is about 30 µs for each transfer before, and 11 after. Borsh now goes into one buffer, with no BigInt for small numbers. A repeated field is found by counting colons and fields,
in place of a second pass with a regular expression. Those two were not timed apart.

A genesis of 1,200 took 48 s, once. It takes 1.7 to 1.9 s on 8 cores. **On fewer it misses the target of 3 s:** 2.9 and 3.7 s on 4, and 4.3 s on 2.

## The event loop

Long work is a generator, which offline verifiers run to its end, and the client in slices of 10 ms. Two things still held the loop for over 100 ms.
The main thread's own share of a genesis did, at 95 to 144 ms, so the asynchronous load now only waits for the threads. And 50,000 calls of `pay` woke together, which they now do 2,000 at a time.
On the overloaded cores a slice was still seen to take up to 146 ms. `loadChain` and `new Chain` are synchronous, and hold it for a first check.
