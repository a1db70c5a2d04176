# B1113. A watch stayed with a bad node for half a minute or more

**Found by** a model that ran each client beside each kind of bad node.

**How it showed.** With slots of 1 s, `tessel watch` printed its first transfer after 31 to 39 s if its first node hung, was stale or sent no stream. The SDK's watch gave a hung first node a whole turn, though another had just given it its start.

**Cause.** A Rust watch left a node only when a request timed out, or after the time in which a stalled chain should recover.

**Fix.** Once a statement is overdue, a Rust watch asks its other nodes. It moves to the next that proves a later block and keeps past balances. That is after 5 s and two slots, or 9 s if slots are short. The same cases now take 9 to 14 s. A node that brings 500 transfers in that time is kept, and the time doubles after each circuit of the nodes, so a long statement still ends. The SDK's watch goes on at the node that gave its start.

A shorter timeout alone was rejected. On a stalled chain, or during a long statement, it would leave a good node for a hung one.

**Test.** `b1113_…` in `node/tests/api/statements.rs`, and B1113 in `sdk/test/statements.test.ts`. Seen to fail without the fix.
