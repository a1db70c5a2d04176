# B2207. A payroll crawled at an upgraded validator

**Found by** an independent test of the fix of [B2066](B2066-upgraded-validators-paid-nothing.md), by a model.

**How it showed.** One of 16 validators had upgraded from 0.3.0, and accepted 20,000 transfers of 20 wallets. After 100 s it had paid between 20 and 2,040. A node of 0.3.0 paid all in a second. Release 0.4.0 does the same.

**Cause.** It had a lane of its own, from which no other leader took anything. So the lane counted all that it packed as junk, and turned strict. Wallets then got only their credit, which a pool forgets between two turns.

**Fix.** Up to version 7 of the rules, a leader adds to its block what has waited in its own pool for two slots, if the last block had room. On a healthy chain nothing waits so long.
Not counting junk under those rules was the other way. It would have taken the guard from chains whose validators all have lanes.

**What is left.** Such a validator pays one block of transfers in each of its turns, and accepts more than that. The same test now gets 14,940 paid in three turns, and still waits 90 s for the rest.

**Test.** `b2207_…` in `crates/replica/tests/cluster/no_lane.rs`. Without the fix, a turn pays 1 of 3,000.
