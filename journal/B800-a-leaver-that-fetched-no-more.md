# B800. A validator that became a follower could wait for one body for ever

**Found by** an independent review of the code, by a model. It was shown only by the test below.

**Cause.** A validator does not fetch a body whose parts it is joining. Only a validator kept the list of those rounds up to date, so one that left at such a moment passed over that round until it was restarted.

**Fix.** What is known of wanted bodies begins anew whenever a node changes its kind of peers.

**Test.** `b800_` in `crates/replica/src/sync/tests.rs`.
