# B815. After changes of seat, two branches may never meet

**Open.** Found by a model, in mending [B490](B490-a-stranger-on-the-other-branch.md).

**How it would show.** No honest node on one branch knows a key or names an upstream on the other. None then produces evidence, unless a client that sees both hands it in. This was reasoned, and not run.

**Cause.** A node hears only the keys of its own history.

**Rejected.** Taking evidence from strangers' datagrams, since anyone could then make a validator check signatures.

**Test.** None. The lab gives its nodes upstreams on both sides.
