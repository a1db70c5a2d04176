# B105. A failed read of the first of two sealed journals could lose its writes without a word

**How it showed.** On a real disk, with the fault of [B86](B86-a-failed-read-cuts-the-journal.md), three journals, and a start that was held up for 2 ms. The next start found the store sound,
and its index lacked the transfers of a final block. With 10 ms or more it was refused as damaged. Two sealed journals are rare, and the read must fail at one byte of an item.

**Cause.** fjall's worker begins to flush sealed journals as it opens, before the cut is noticed. Once a tree has a write of the second, fjall takes all of the first for flushed, so putting that back does nothing.

**Fix.** With more than one journal, a start first opens fjall with no worker. It looks for cuts and checks the seals, and only then flushes what is sealed. The real opening then has nothing to flush.

**Test.** `a_read_of_a_journal_that_fails_at_a_start_costs_none_of_its_writes` now has three journals too, and holds the start up. It failed without the fix.

**Cost.** Such a start reads its journals once more, and waits for the flush. It uses `worker_threads_unchecked`, which fjall does not document.

**Attacked.** An independent tester filled a real node's store until it had two journals, which is common, and cut a third from the first by hand. In 94 starts on 38 copies a drawn call failed or was the last.
Each copy then started with every block, and all 1,824 receipts that were asked for. A start on such a store took about 2.5 s, on busy cores.

**Found by** an independent attack on the fixes of the store and of starting.
