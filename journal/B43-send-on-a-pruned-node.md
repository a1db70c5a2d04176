# B43: `send` never ended for a replaced transfer, on a node that had pruned

**How it showed.** A transfer was hurried and the dearer one was paid. `client.send` for the first never returned, though the node gave the failure proof when asked. The Rust client waited out its deadline, and proved nothing.

**Cause.** Such a node says `history_unavailable` and not `nonce_used`. The SDK asked for a proof only after the expiry, when the rival was too old to find, and the Rust client never did.

**Fix.** Both ask on either code.

**Tests.** Each client's `liars` tests have a node that lacks old blocks. The case that first showed it, with a real follower, needs a minute to make that prune, and passed once by hand.

**Cost.** One more request for each such refusal. A rival that was over 16 slots old still had to be named, until [B95](B95-an-old-rival.md).

**Attacked.** An independent attack read both clients against the node's new rule for `nonce_used`. Either code leads to the request for a proof, and `tessel send` on real nodes ended with one.

**Found by** the audit of the clients, at 1f00fe2.
