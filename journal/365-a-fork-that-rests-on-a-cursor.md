# 365. A fork that rests on a cursor

A feed that resumes can find that the next final block does not follow its cursor. Then the chain has forked, or the cursor is of another chain ([B792](B792-a-cursor-of-another-chain.md)), or somebody changed it ([B890](B890-a-cursor-with-a-wrong-height.md)). The first must stop every later feed, and the others must stop none.

**The rule.** Such a fork is recorded together with the cursor's *place*: its height, checkpoint and epoch. The record means "this chain has forked, if one of its blocks is at this place". It goes into the user's notes at once, and into the cursor as `doubt`. The client then asks its nodes for the header with that checkpoint's hash, which no node can forge.

| The nodes show | The client |
|---|---|
| That header, at that place, in an epoch of this chain | Records a fork, as for any other |
| That header, at another height or epoch | Drops the record, and fails: the cursor is wrong |
| No such header | Keeps the doubt, and searches for evidence |

A doubt stops a feed of that chain that starts at that very place. Any other feed or watch asks for the header again, and goes on unless it proves the place true. A cursor that is mended, or taken back to its own chain, no longer matches its doubt.

**Rejected.** A checksum over the chain and the place in every cursor would need no request. But no saved cursor has one, and earlier releases refuse a field that they do not know, so no program could go back to one. Now only a cursor in doubt has a new field.

Dropping a fork once both its ends prove to be on one branch is unsound. If the cursor is past a handover that the nodes lack, both recorded ends are of the nodes' branch.

**Cost.** While no node of another feed shows the header, that feed goes on. Before, it stopped.
