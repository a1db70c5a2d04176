# B91. A feed credited a block of another branch, though it had checked the proof of its rival

**How it showed.** With made-up branches, in both clients. Block 1 was final through rounds 2, 4 and 6. The next block that the feed was shown had round 3, and a finalize certificate of its own.
The feed credited it, forgot the first proof, and went on along the second branch. It had held the evidence.

**Cause.** A new block's links were compared with the two certificates at the end of the cursor's proof. That finds a branch which passes that end, and not one that is finalized before it.

**Fix.** A feed keeps the proof that reaches furthest. If a new one runs through another header, each one's end is compared with the other's links. A feed that starts anew has only its cursor's two certificates,
and now holds those against every later block.

**Tests.** Those named B91, in `crates/client/tests/forks.rs` and `sdk/test/forks.test.ts`.

**Cost.** One header's hash for each block, and one proof in memory.

**Attacked.** That left a cursor with room for one end, so a feed that started anew lost the evidence: after one restart if it had since been shown a nearer end on the same branch, and otherwise after two.
Now the cursor's `ahead` keeps every end that is later than its own. The furthest of a run stands for the others, so a node can add only two for each start.
The tests try three forks, in Rust with every choice of restarts. The first failed before, in both clients. In the third, one more pair of certificates would not have been enough.

It costs a field, which is nearly always left out, and which older clients refuse. A feed that starts anew has no headers, so it may still credit final blocks of the other branch until their proofs reach that end.
It then stops, with the evidence.

**Attacked again.** An independent tester read both clients, and ran the SDK's feed through 181 starts from its saved cursor, on a real chain with no fork, behind a proxy that moved the ends of true proofs.
It missed no block and claimed no fork. `ahead` held up to 48 ends. A start can add two, and not one as was first said: the old cursor's own, and the furthest.

**Found by** a fresh audit of the clients.
