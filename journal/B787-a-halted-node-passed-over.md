# B787. `send` and `pay` passed over a halted node, and said "paid"

**Found by** an independent test of the clients on a forked chain, by a model.

**How it showed.** The first node had proof of a fork. The second was on the other branch, and its receipt was printed with exit 0.

**Cause.** `halted` counted as any refusal.

**Fix.** The client asks for the proof, and the verifier keeps it. All its clients of other nodes then hand it in and answer `Forked`, unless one shows that the signers are retired.

**Test.** `b787_…` in `node/tests/api/branches.rs`.
