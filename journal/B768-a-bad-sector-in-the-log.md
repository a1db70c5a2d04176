# B768. A bad sector in the log failed every start

**Fixed.** Found by a model that read what the code assumes of Linux.

So did one in a body since the newest snapshot, in a recent pack, or in a layer that every snapshot shares. The operator had to move the store aside.

**Cause.** A read that failed was never a reason to go back, since B86 and B105.

**Tried, and undone.** At the third opening that met it, an unreadable page read as zeros and was mended as rot. An independent test, by a model, then made reads fail for six seconds while writes worked.
Four validators on that disk wrote empty packs over sound ones, and a lone one dropped its only snapshots. Payments with receipts were in no store, which is worse than the bug.

**Fix.** [Going back can now be undone](360-going-back-on-trial.md). After eight seconds of failed reads, the store gives its files second names and goes back. It drops those only once it has caught up with a chain that goes on, and until then each start puts them back.
An old pack that cannot be read becomes a hole, and each later start takes back what its old file then gives.
The only validator of a chain, with no upstream, still exits: nobody has what its disk cannot give.

**Tests.** The `b768_` tests in `crates/store/tests/bad_sectors.rs`.
