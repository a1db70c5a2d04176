# B2238. A look-up with `wait_ms` gave an old refusal at once

**Found by** an independent test of the clients, by a model.

**How it showed.** A node had dropped a transfer whose spending key was replaced. The owner signed the same transfer, and sent it elsewhere. The first node said `refused` 2 s before it was final.

**Cause.** It waited only after refusals that invite sending the same bytes again. But an id names no signer, and settings and fees change.

**Fix.** It waits after any refusal that does not rule the id out for ever.

**Cost.** Such a refusal comes at the end of the wait.

**Test.** `b2238_…`, in the node's `api::orders`.
