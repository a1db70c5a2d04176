# B791. A validator that had left was deaf to the other branch of a fork

**Found by** an independent test of the core, by a model.

**How it showed.** On one branch an honest validator had rotated its key. The other branch still had it as a member, and could reach it. Nobody halted, and one nonce paid two payees.

**Cause.** That of [B673](B673-a-stranded-founder.md).

**Fix.** The leaver shows how the epoch closed on its branch, and compares the certificates that it is sent with its store. The test covers the answer. The whole fork was run on real processes, and all three nodes halted.

**Test.** `b791_…` in `node/tests/seats/main.rs`.
