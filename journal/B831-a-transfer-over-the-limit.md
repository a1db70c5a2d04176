# B831. Batches and streams take a transfer of over 2,000 bytes

**Fixed.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** One of 2,001 bytes was paid from a stream, and one of 20,000 was taken in a batch. Only its JSON is that long, so blocks are not affected.

**Cause.** A stream measures only a line that is unfinished, and a batch only its whole length.

**Fix.** Each line, and each item of a batch, is measured. That costs a batch a second pass over its text, which decodes nothing.

**Test.** `b831_…` in `crates/node/tests/api/limits.rs`.
