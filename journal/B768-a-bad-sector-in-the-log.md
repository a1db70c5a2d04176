# B768. A bad sector in the log fails every start

**Open.** Found by a model that read what the code assumes of Linux.

So does one in a body since the newest snapshot, in a recent pack, in the first page of the oldest pack, or in a layer that every snapshot shares. The operator must move the store aside. No answer is wrong.

**Cause.** A read that fails is never a reason to go back, since B86 and B105.

**Tried, and undone.** At the third opening that met it, an unreadable page read as zeros and was mended as rot. An independent test, by a model, then made reads fail for six seconds while writes worked.
Four validators on that disk wrote empty packs over sound ones, and a lone one dropped its only snapshots. Payments with receipts were in no store, which is worse than the bug.

**Tried again, and undone.** The store [went back on trial](360-going-back-on-trial.md), and kept its old files meanwhile. That lost blocks in three ways.

**What stays.** A start tries for eight seconds, and then names the file and the remedy. If `store/key` or `store/imported` cannot be read, it keeps all that the store holds, as it does when they are garbled.

**Tests.** `known_b768` in `crates/store/tests/bad_sectors.rs`. The two tests after it hold what both attempts broke.
