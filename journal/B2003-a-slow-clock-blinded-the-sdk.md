# B2003. A clock that was 10 ms slow blinded the SDK, and its feed credited a forked deposit

**Found by** an independent test of the ledger and its proofs, by a model.

**How it showed.** A validator whose clock is behind its peers' reports a negative `clock_ahead_ms`. The SDK could then not read its status, so `cursorNow` and `feeNow` never ended. With that node on one branch of a fork, the feed credited 500 on the other and reported no trouble.

**Cause.** Every answer went through the parser for saved proofs, which refuses a minus sign. The feed dropped any error in comparing two nodes' branches, and so did the Rust client for most refusals. Python told nobody even of a node whose evidence it could not read.

**Fix.** A node's answer may hold any number, and each field that is used is checked for its type. Saved files are as strict as before. A comparison that fails is tried three more times before a block is given, and is then told to `onTrouble`. The Rust client lists such a node as unheard, and Python logs it. The feed still goes on, or any one node could stop it.

**What it costs.** A block waits half a second longer when a node first fails to show its branch.

**Test.** `B2003` in the SDK's `answers`, which makes its answers from the node's OpenAPI description, and in its `lookout`. `b2003_…` in the Rust client's `lookout` and in Python. Each fails without the fix.
