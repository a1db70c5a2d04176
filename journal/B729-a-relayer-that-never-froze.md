# B729. A relayer that knew of a fork did not freeze the bridge

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** Both branches had closed an epoch, and the first was gone. The relayer searched for culprits without end, and a later deposit was minted.

**Cause.** The search did not use the handover that the client held, and the relayer acted only on evidence.

**Fix.** The search keeps that handover's certificate, in the cursor too. Meanwhile the relayer logs `ALARM` and shows the contract each node's handovers, which freezes it without evidence.

**What is left.** If no node has the convicting link and no branch hands over, the watchers must close the bridge.

**Test.** B729 in `sdk/test/handovers.test.ts` and `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
