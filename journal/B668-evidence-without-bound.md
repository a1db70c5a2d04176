# B668. Evidence grows at no cost to the offender

**Open.** Found by an independent review of the code, by a model.

**How it showed.** A key whose deposit had thawed signed a double vote for each of ten epochs, and every node kept all ten. With 399 keys and 365 epochs in a store, 9,000 empty blocks took 1,732 MB of writes, where they take 20.

**Cause.** A node keeps one charge for each offender and epoch, for ever. They are in the manifest, which every fold writes anew. Since [B653](B653-a-restore-that-erased-evidence.md), each new charge also rewrites them all in `data/evidence`.

**Idea, not tried.** Take a lone offence only while it can still burn a deposit, and append charges to a file of their own.

**Test.** `known_b668` in `crates/store/tests/evidence.rs`. It shows the store's half.
