# B731. After a fork, every earlier refund was listed and paid again

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** The guide's steps refunded a deposit of 7,000 a second time on the successor chain.

**Cause.** The list relied on the payer's journal, which is of one chain.

**Fix.** The relayer also notes the vault's untagged payments. After a fork, `refunds` leaves out a deposit that a later payment of the same amount to its sender matches, and names both on standard error.

The list now comes from a node's store ([B734](B734-deposits-unread-before-a-halt.md)), so it has the refunds that no relayer noted.

**What is left.** An equal untagged payment for another reason is taken for a refund. `refunds` names each match on standard error, with the row to add.

**No fix exists.** Take two runs in which a user deposits 7 with no tag, and the vault then pays that user 7 with none. In one it is the refund, and in the other wages. Every block, and so every input of `refunds`, is the same in both. A list with the row pays the first user twice, and one without it leaves the second short. Only the vault's holder knows which it was.

A tag on each refund would tell later ones apart, and was rejected. Earlier refunds, and those made by hand, have none, so an untagged payment would stay in doubt. And the list gives every refund that was ever owed under the same id, so `tessel pay` would refuse the whole file for an id that it had paid with no tag.

**Test.** B731 in `bridge/test/setbacks.test.ts`. `known_b731` shows the rest.
