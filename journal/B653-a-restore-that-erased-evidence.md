# B653. A restore erased evidence

**Fixed.** Found by an independent test of the operator's tools, by a model.

With an old `data/evidence` and a later store, one culprit was erased and another hidden. By reading, an old store with a fork by retired keys would also overwrite a real fork in the file, and so end a halt.

**Cause.** The file had one epoch's evidence, and a start compared it only with the store's latest.

**Fix.** The file has every epoch's, in a field that its format had already, and a start joins the two epoch by epoch. Whatever halts comes last. If two branches each have an epoch of one number, the evidence that does not halt is kept in `evidence.epoch-N`. Each new charge now rewrites all epochs' evidence.

**Test.** The three in `crates/store/tests/evidence.rs`, whose names begin with `b653`.
