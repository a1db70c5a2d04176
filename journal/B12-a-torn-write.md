# B12. After a torn write a node never started, and was told to drop an intact store

**How it showed.** The power failed in a sync, and one page in the middle of a batch was not written. Every start then ended with `ChecksumMismatch` (`blackbox/disk/torn_write.py`).

**Cause.** fjall forgives a last batch that is short, but not one of full length with a bad checksum.

**Fix.** `data/confirmed` ([B7](B07-a-halt-is-forgotten.md)) names the last confirmed write. Whatever is not whole after that is cut off, and kept in `data/store/torn-write`.

**Test.** `a_torn_write_that_was_never_confirmed_needs_no_operator_whatever_its_body_holds`, in the store's `recovery`. Its body imitates a journal.

**Cost.** That of B7.

**Attacked.** An independent attack found a plain kill that still needed an operator. fjall can remove a sealed journal within moments, so a write may be the first in the only journal.
`confirmed` then had no whole write to be compared with. A torn one was refused if its body imitated a batch, which takes 30 bytes, and a confirmed one that had rotted was cut off.
Such a write is now judged by its own stamp: `the_first_write_of_a_journal_is_cut_off_only_if_it_was_never_confirmed`.
If a power cut also loses the sector with that stamp, a body that imitates a batch still has the store refused.

**Attacked again.** None of 124 power cuts under load needed an operator. Another way to be told to drop an intact store was found, which is [B87](B87-a-missing-lock-file.md).

**Found by** the audit of the disk, at 1f00fe2.
