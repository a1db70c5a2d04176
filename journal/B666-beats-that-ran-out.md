# B666. A vote for more blocks in a slot could stop an old chain for good

**Found by** an independent test of epochs and seats, by a model.

**How it showed.** On a chain of 300 days with slots of 200 ms, a change to 40 blocks was made, and no block followed.

**Cause.** Beats are counted again from the genesis, in 32 bits.

**Fix.** Neither the command nor a validator approves a rise that leaves under an eighth of the numbers. Which blocks are valid is unchanged, so old and new releases agree.

**Left.** A chain that has stopped so is not revived. At 20 blocks in slots of 4 s, the numbers last 27 years.

**Test.** `b666_…` in `replica/src/approvals/tests.rs`.
