# B1074. A follower's advice was wrong if its upstream was up, but not yet caught up

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** A follower said that no upstream had answered, and told its operator to name a node that is up. Its upstream was up.

**Cause.** A node that is starting or catching up gives its followers no status, on purpose. The message did not say so.

**Fix.** The status and the log say that, and point to `tessel status` at each upstream.

**Test.** `b1074_` in `crates/cli/tests/user/operator.rs`.
