# 391. Earlier releases are kept from opening a newer store

The changelog said that an earlier release cannot take a store back, and a tester found that bf61214a could.

**Tried first.** A lone validator went from bf61214a to today's program, back, and forward again. It lost no block, even with every era still in `store/outgoing`, so the changelog was only going to advise against it.
That trial was too narrow, since a lone validator prunes nothing. On a follower, bf61214a [pruned the last copies of an era](B1076-going-back-to-bf61214a.md).

**Decision.** The manifest has a new version, which every earlier release refuses before it prunes anything. A rollback can come from a package manager or an old container tag, and those read no advice.
So an operator who wants to be able to go back must keep a copy of the store.
