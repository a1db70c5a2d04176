# B1078. An import refused a whole history if the snapshots were lost too

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** A lone validator had lost its eras and its snapshots. `history import` of every era failed, and asked for earlier files.

**Cause.** It took from the files only the bodies after the oldest snapshot that the manifest lists, though it then had to start from the genesis.

**Fix.** It takes those after the state that it can really load.

**Test.** `b1078_` in `crates/cli/tests/user/backups.rs`.
