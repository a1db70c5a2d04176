# B731. After a fork, every earlier refund was listed and paid again

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** The guide's steps refunded a deposit of 7,000 a second time on the successor chain.

**Cause.** The list relied on the payer's journal, which is of one chain.

**Fix.** The relayer also notes the vault's untagged payments. After a fork, `refunds` leaves out a deposit that a later payment of the same amount to its sender matches, and names both on standard error.

The list now comes from a node's store ([B734](B734-deposits-unread-before-a-halt.md)), so it has the refunds that no relayer noted.

**What is left.** An equal untagged payment for another reason is taken for a refund. The two are the same bytes on the chain, so no reader of it can tell them apart.

**Test.** B731 in `bridge/test/setbacks.test.ts`. `known_b731` shows the rest.
