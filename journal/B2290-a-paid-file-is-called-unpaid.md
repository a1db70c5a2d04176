# B2290. With a node that lags by a moment, a paid file is called unpaid

**Found by** an independent test of the check of a file's funds, by a model. **Open.** Release 0.4.0 had no such check, and gave the receipts.

**How it shows.** A file of orders has just been paid, and the wallet could not pay it twice. It is run again, with a first node that is 2 s behind and a second that is current. `pay` sends nothing, says that rows are unpaid, and asks for funds (3 of 3 runs).

**Cause.** The balance is the latest that any node proves, but the first node says which numbers are used. So a new balance meets old denials.

**The same cause** leaves part of [B2230](B2230-an-order-paid-again-at-a-lagging-node.md) open. Behind a balancer, one node shows that the URL keeps up, and another denies a final order. An id that spells its number is then paid too (3 of 3).

**A lead.** A denial should name its height, and count only if that is no lower than the proof's.
