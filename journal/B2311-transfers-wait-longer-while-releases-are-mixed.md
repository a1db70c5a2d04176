# B2311. Transfers wait longer while releases are mixed

**Found by** a model, in [entry 508](508-one-path.md) and [entry 600](600-the-release-checked.md).

**How it showed.** While 0.3.0 shares the chain, only leaders of a node's own kind pay its transfers, so they wait some rounds more. One upgrade of seven had a slot with no final block. A second run passed.

**Cause.** 0.3.0 has no lanes, and later releases do not forward to leaders. Busy cores are blamed for the empty slot.

**Open.** No mend is named.
