# B2202. On a quiet chain, a node answered for ten slots after it knew that it was behind

**Found by** an independent test of the core, by a model.

**How it showed.** A follower's disk hung. It said `running`, and gave an old balance for 40 s after a payment was final. Two slots are promised, and on a busy chain it stopped after 8 s.

**Cause.** It counted 40 blocks for two slots. An idle chain makes four in a slot, and one on distant links about as few.

**Fix.** It is also behind once it has known of a final round for two slots without reporting it, and of three more since. The three keep a single withheld body from silencing it.

**Test.** `b2202_…` in `crates/replica/tests/cluster/lagging.rs`. It fails without the fix.
