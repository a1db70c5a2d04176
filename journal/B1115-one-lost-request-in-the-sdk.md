# B1115. One lost request made the SDK go by a stale node

**Found by** an independent test of the clients, by a model.

**How it showed.** Of two honest nodes, the first had been cut off for 5 s. A gateway failed one request to the other. `history` left out a payment that had a receipt. For a new account, it and `account` said that the address was never paid.

**Cause.** [B971](B971-one-lost-request.md) gave second tries only to the Rust client. The SDK asked each node once for a later proof, and once after a denial, and a request that failed counted.

**Fix.** In both places a node gets two more tries within the same turn, unless it has answered. `receipt` shares the fix.

**Cost.** A node that is dead or hangs adds 0.3 s to `history`, and to a look-up of what does not exist.

**Test.** B1115 in `sdk/test/statements.test.ts`. Seen to fail without the fix.
