# B141. An API that fell behind the core forgot which transfers were pending

**How it showed.** In a test that holds the API's thread up for 100 blocks. Afterwards a look-up said 404 for a transfer that the pool still held.

**Cause.** The API knows what the pool holds only from the core's notices. Their queue dropped the oldest beyond 64, and the API then threw away all that it knew.

**Fix.** No notice is dropped. Admissions and failures are bounded by the permits and the pool. Beyond 64 queued blocks, a notice has only the height, and the API reads the block from the store, if anyone waits for anything.
So waiters also keep their places. Only if that block is pruned or damaged by then are they told `busy`, and the pending transfers forgotten.

**Test.** The one marked B141, in `crates/node/tests/api/outcomes.rs`, which failed before.

**Cost.** While the API is held up, its queue grows by a few words for each block, and it has those blocks to read afterwards.

**Attacked.** In an independent tester's 18 pauses of up to 253 blocks, all 1,080 waiters got the right answer. Whether a block was then read from the store could not be seen.

**Found by** an independent tester of the API, who read it in the code.
