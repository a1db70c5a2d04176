# B2050. A standby never pruned

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** After 1,760 blocks each validator had pruned old eras, and the standby none. It grew as an archive does.

**Cause.** A follower with a key kept all from before its key lost its seat, since others might have pruned on its proofs. For a standby that time never comes.

**Fix.** A node notes which eras it has proved. A standby prunes all but those and its own. See [entry 731](731-a-standby-keeps-its-seats-eras.md).

**What it costs.** One small file, `data/store/proved`. A store of an earlier release has none, so what it holds at the upgrade stays until that node is active.

**Test.** `b2050_…`, in the replica's `sync` and `cluster`, and in the node's `eras::notes`.
