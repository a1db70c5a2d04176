# B12. After a torn write a node never started, and was told to drop an intact store

**How it showed.** The power failed in a sync, and one page in the middle of a batch was not written. Every start then ended with `ChecksumMismatch` (`blackbox/disk/torn_write.py`).

**Cause.** fjall forgives a last batch that is short, but not one of full length with a bad checksum.

**Fix.** `data/confirmed` ([B7](B07-a-halt-is-forgotten.md)) names the last confirmed write. Whatever is not whole after that is cut off, and kept in `data/store/torn-write`.

**Test.** `a_torn_write_that_was_never_confirmed_needs_no_operator_whatever_its_body_holds`, in the store's `recovery`. Its body imitates a journal.

**Cost.** That of B7.
