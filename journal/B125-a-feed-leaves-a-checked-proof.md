# B125. A feed credited a block of another branch, though it had checked the proof of its rival

**How it showed.** With made-up branches, in both clients. Block 1 was final through rounds 2, 4 and 6. The next block that the feed was shown had round 3, and a finalize certificate of its own.
The feed credited it, forgot the first proof, and went on along the second branch. It had held the evidence.

**Cause.** A new block's links were compared with the two certificates at the end of the cursor's proof. That finds a branch which passes that end, and not one that is finalized before it.

**Fix.** A feed keeps the proof that reaches furthest. If a new one runs through another header, each one's end is compared with the other's links. A feed that starts anew has only its cursor's two certificates,
and now holds those against every later block.

**Tests.** Those named B125, in `crates/client/tests/forks.rs` and `sdk/test/forks.test.ts`.

**Cost.** One header's hash for each block, and one proof in memory.

**What is left.** A cursor is as it was. So after a restart the other branch is credited until it passes the first proof's end, and a second restart before that loses the evidence: `known_b125_...`.
All that the feed has credited is then on one branch, as if it had never seen the other. A second pair of certificates in the cursor would keep the evidence, and was not tried.
