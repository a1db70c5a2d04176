# B668. Evidence grows at no cost to the offender

**Fixed.** Found by an independent review of the code, by a model.

**How it showed.** A key whose deposit had thawed signed a double vote for each of ten epochs, and every node kept all ten. With 399 keys and 365 epochs in a store, 9,000 empty blocks took 1,732 MB of writes, where they take 20.

**Cause.** A node keeps one charge for each offender and epoch, for ever. They are in the manifest, which every fold writes anew. Since [B653](B653-a-restore-that-erased-evidence.md), each new charge also rewrites them all in `data/evidence`.

**Fix.** A lone offence is dropped if all its culprits have left and are charged already. Folds put the evidence of earlier epochs in the file `old-evidence`, and write that only when it changes. A seated key can still add one charge in each epoch until it is ejected, and a quorum that has left one fork for each of its epochs.

**Rejected.** Refusing every offence of a thawed key, since nobody could then learn that it had leaked.

**Tests.** `b668_…` in `crates/store/tests/evidence.rs` and in `crates/node/tests/seats/leavers.rs`.
