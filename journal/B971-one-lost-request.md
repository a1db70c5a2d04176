# B971. One lost request made `balance` and `history` answer from a stale node

**Found by** an independent test of the clients, by a model.

**How it showed.** Of two honest nodes, one had been cut off for 11 s. A gateway failed one request to the other. `balance` printed 1,000,000,000 for a wallet that held 900, and `history` no transfer. Both exited 0.

**Cause.** The nodes were ranked by one request each, and the first in that order to answer at all was believed.

**Fix.** While they are ranked, a node that fails is asked once more, and then again for up to 4 s unless another has proved a current block. An answer about the present is refused if it is of an earlier block than the latest proof. A node that fails in answering is [asked again](B1112-a-history-from-a-lagging-follower.md). `transfer build` does the same.

Two more cases were of this kind. `tessel receipt` knew nothing of a paid transfer after one lost request, and now asks again too. The SDK's `history` took the first proof that was under three slots old, so a node that had just been cut off hid the last payments. It now goes by the latest proof of any node.

**Cost.** A dead node adds 20 ms to a command that ranks its nodes, which `send` does too. It adds 4 s if the chain has stalled, or the wallet was never paid. A hung node adds 0.6 s to the SDK's `history`, or 4 s if the first proof is over a slot old.

**Test.** `b971_…` in the command line's `questions`, and B971 in `sdk/test/statements.test.ts`. Seen to fail without the fix.
