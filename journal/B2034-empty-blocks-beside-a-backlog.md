# B2034. Beside a lying third, honest leaders cut empty blocks while thousands of transfers waited

**Found by** a drill among 1,200 and a study among 40 simulated validators, by a model.

**How it showed.** With a third running `sabotage` at 3,000 a second, the p99 wait was 41 s among 1,200. Each empty block followed a large one, which had ended a gap of 7 to 14 s.

**Cause.** A lane's window was 1.2 s of its quota, and among many the quota follows what was lately paid. So it was 307 kB, and only finality freed it. Full windows stopped the packers, and the pools' pace follows what was lately packed.

**Fix, in part.** The window is now twice a lane's even share of what the chain can pay in that time, which is 1.2 MB on a new chain. The quota is as it was.
A receiver's burst still goes by the quota. An earlier trial had widened that too, and liars who stuff their lanes then cost 2.3 times the checks. Now they cost no more traffic than before.

Wider windows hold more batches than an outline can cite, and a leader offered each lane's oldest three pages, even if nothing in them could run. Pages now go only to batches in which an entry is tried.
To lift the limit outright would have let a packer make outlines that nobody can decode.

**What is left.** [The figures](750-an-outbox-for-each-wallet.md#figures) are about halved. Lost rounds alone cost about 15 s there, and a pool's pace still follows what was lately packed.

**Tests.** `b2034_…` in `crates/lanes/tests/lanes/spreading.rs` and `crates/replica/src/work/validity/tests.rs`. Each fails without its part of the fix.
