# B2312. Past its limit of connections a node serves much less

**Found by** a model, in [entry 437](437-crowds-at-the-api.md).

**How it showed.** Past its limit of connections, a node serves much less than at it: 55% in one run. It evicts the clients that are nearest to their receipts. Each new address can also spoil one batch of signatures.

**Cause.** The rule of eviction, which is kept on purpose.

**Open.** No mend is named.
