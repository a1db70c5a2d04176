# B136. A move that was called off and done again left a store that was called damaged

**How it showed.** The new machine refused to start, and advised dropping its store, in 2 runs of 2. The old machine's was whole.

**Cause.** The guide's `scp -r` merged the store into the copy of the first try.

**Fix.** The guide moves any `data` on the new machine aside first.

**Test.** The same as for [B126](B126-a-move-among-those-who-have-moved.md).

**Cost.** None.

**Attacked.** An independent tester moved a validator to and fro under load, and called a move off after its import. All four held. By reading, the first fix failed where `data` is a mount point, so its content is now set aside within it.

**Found by** an independent tester of the operator's tools.
