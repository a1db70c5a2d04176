# B711. A validator that had left called transfers pending for ever

**How it showed.** A founder with no upstreams held two transfers when it left. It went on saying `pending` of one that was paid elsewhere, and a stream with the other got only heartbeats.

**Cause.** Losing the seat changed only the node's phase. Nothing told those who waited.

**Fix.** Within a second, the desk gives every transfer back with `catching_up`, which tells clients to try another node.

**Test.** `b711_…`, in the node's `api`. It fails without the fix.

**Found by** an independent test of the core, by a model.
