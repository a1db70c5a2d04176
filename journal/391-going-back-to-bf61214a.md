# 391. Nothing keeps bf61214a from opening a newer store

The changelog said that an earlier release cannot take a store back, and a tester found that bf61214a can.

**What is true.** The version of the store's files has not changed since then. By the code, bf61214a refuses a store only if its unfolded log has a kind of record that it does not know, or its chain has rules that it does not know.
It ignores `store/outgoing`, `store/old-evidence` and `store/later-handovers`, and removes none of them.

**Tried.** A lone validator went from bf61214a to today's program, back, and forward again, with a payment at each step.

| Its eras | Under bf61214a | After the second upgrade |
|---|---|---|
| On the store's disk, or on another | It ran, and had every receipt | Every block was there |
| On another, with all their files moved to `store/outgoing` by hand, as if not yet copied | It lacked those bodies, went back to its snapshot, and waited | Every block was there |

A store with evidence of several epochs was not tried.

**Decision.** Going back lost nothing, so nothing bars it. It does bring back every bug of that release, some of which delete blocks, and the changelog advises against it.
