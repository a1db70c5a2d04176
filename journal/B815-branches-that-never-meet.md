# B815. After changes of seat, two branches may never meet

**Open.** Found by a model, in mending [B490](B490-a-stranger-on-the-other-branch.md).

**How it would show.** No honest node on one branch knows a key or names an upstream on the other. None then produces evidence, unless a client that sees both hands it in.

**Cause.** A node hears only the keys of its own history.

**Rejected.** Taking evidence from strangers' datagrams, since anyone could then make a validator check signatures.

**No fix exists.** Evidence needs a certificate of each branch. If no honest node knows where one on the other branch is, each sees just what it would see with no fork. [B901](B901-two-leavers-that-never-spoke.md) mended the case in which two do know each other.

**Test.** `known_b815_…` in `node/tests/seats/evidence.rs`.
