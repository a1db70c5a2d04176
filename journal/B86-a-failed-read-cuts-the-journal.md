# B86. One failed read at a start cut confirmed writes from the journal

**How it showed.** A follower had reported height 111. One read of its journal failed with EIO as it started, and from then on it had height 25 (`blackbox/disk/failed_read.py`).
It did say that its store had gone back. If the journal was a sealed one, the store was refused for good. Earlier runs had made only writes, syncs and the like fail.

**Cause.** `inspect.rs` finds the journal whole, and then fjall reads it again. fjall passes on a read that fails, except at one byte of each item, which names its compression. That error has
another type, so it counts as a torn end, and fjall truncates the file. It takes a passing fault, and pages that have left the cache between the two reads, or a file system without one.

**Fix.** What `inspect.rs` has read stays in memory until fjall has opened. If a journal is then shorter, fjall is closed, the journal is put back, and the start fails like any other whose read has failed.

**Test.** `a_read_of_a_journal_that_fails_at_a_start_costs_none_of_its_writes`, in the store's `recovery`, with one journal and with a sealed one. Both cases failed without the fix.

**Cost.** A start holds its journals in memory for as long as fjall takes to read them. Each has up to about 70 MB, and there are seldom two.

**What is left.** A second fault in that moment, such as a kill, leaves the journal cut. The store has then gone back or is refused, as before.

**Looked for elsewhere.** fjall's and lsm-tree's recovery, scans and compactions were read for other errors that are swallowed, and none was found. Of the other reads, opens and listings of a start,
123 were drawn and made to fail, on a store with tables and a sealed journal. Each time the node stopped with that error or did not need the answer, and the next start had its height and its receipts.

**Attacked.** An independent attack added a third journal and held the start up, which lost writes again: [B105](B105-a-cut-journal-before-a-sealed-one.md).

**Found by** a fresh audit of the store.
