# B716. A journal that was copied while it paid can pay again once restored

**How it showed.** Three `send --id` were paid while `cp -a` was within the journal's `ids/`. After that copy was restored, all three were paid again.

**Cause.** The copy's marks in `accounted/` are newer than its facts, and [a mark is believed](300-the-journal-against-the-chain.md). `secure` also takes a settled try for known though its id has no files.

**Fix.** None, and it is open. Marks could be tied to their facts, or to their folder's inode, so that a copy counts again, and `secure` must change with that. Until then, copy a journal only while nothing pays from it.

**Test.** `known_b716_…`, in the command line's `journals`.

**Found by** an independent test of the journal, by a model.
