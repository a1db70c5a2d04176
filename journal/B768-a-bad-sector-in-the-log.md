# B768. A bad sector in the log fails every start

**Open.** Found by a model that read what the code assumes of Linux.

So does one in a body since the newest snapshot, in a recent pack, or in a layer that every snapshot shares. The operator must move the store aside. No answer is wrong.

**Cause.** A read that fails is never a reason to go back, since B86 and B105.

**Tried, and undone.** At the third opening that met it, an unreadable page read as zeros and was mended as rot. An independent test, by a model, then made reads fail for six seconds while writes worked.
Four validators on that disk wrote empty packs over sound ones, and a lone one dropped its only snapshots. Payments with receipts were in no store, which is worse than the bug.

A fix must give nothing up until a peer has shown the confirmed height, and a node cannot yet talk to peers without its store.

**Test.** `known_b768_a_bad_sector_in_the_log_fails_every_start`.
