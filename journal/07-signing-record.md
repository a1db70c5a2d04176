# A signing record that tells a torn write from rot

*First written on 2027-01-04, in 9db3c4f.*

**The problem.** Each vote waits for a sync of its record, on the path to finality, so there is time for one. A power cut
can tear that write, and a disk can spoil it later. Neither may lead to a conflicting vote, and the first should not cost
the validator its record: after a power cut that hits many, the chain is stalled and needs them all.

**Options,** weighed on paper:

| Layout | A torn write | Rot in the newest entry |
|---|---|---|
| Write a new file and rename it | Survives, but takes two syncs | Loses the record, safely |
| Two cells in turn, and the newest valid one wins | Survives | **Silently falls back to the older entry**, whose successor's signature has left |
| Two copies of one entry | Can lose both, since both are written before the one sync | Survives |
| Two pairs of copies in turn, with stamps | Survives | Survives in one copy, and is noticed in both |

The second is the textbook answer, and is unsafe. Its flaw is that an unreadable cell looks the same whether it was torn before
the signature left or rotted afterwards.

**Chosen: the last.** Each cell has a stamp of its entry's number at both ends. Entry n is trusted only if the other pair still
bears a stamp of n − 1 somewhere. A finished write of n + 1 erases all four, and rot cannot bring one back. Where that proof is
missing there is no record, and the node rejoins as if wiped. The file is 16 kB, and is written in full when it is made.

Opening a record syncs it and writes it again. A process that was killed between its write and its sync leaves an entry that
exists only in the page cache. The next one could repeat that vote, which needs no write, and a power cut would then erase it.

**The test** (`crates/signer/tests/crashes.rs`) crashes the signer at every write and sync, gives each unsynced write one of
five fates, and then does all that again to the process that recovers: 156,800 histories, with no conflict. With syncs made to
do nothing, the same check finds one. The record was lost only where a cut scrambled both copies from end to end.

**What it cannot do.** An old copy of the whole file is a valid record. The roll call at each start covers that.
