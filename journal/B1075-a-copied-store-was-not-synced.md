# B1075. A power cut just after a move or a restore destroyed the store under new receipts

**Fixed.** Found by an independent test of the operator's tools, by a model, on ext4.

**Seen.** A lone validator was moved by the runbook, and gave receipts. The power failed 17 s later, and its eras, packs and snapshots came back empty. It never ran again.

**Cause.** `cp` and `scp` sync nothing. A start synced only its folders and its log, and then confirmed writes that rested on the other files.

**Fix.** `store/synced` has the inode and the time of change of a file that the store never changes, so it fits no copy. If it does not fit, a start first syncs the files in `data`, and all in the store that have changed within an hour. The runbook syncs a key before the old one is shredded, and a backup before the last one goes.

`syncfs` was rejected, since it also waits for every other program's writes. So was syncing at every start, which would slow a validator's return.

At first it also waited for a disk of eras without limit, so one folder there that hung kept the node from ever starting. An independent test by a model showed that. It now waits three seconds, and syncs the rest of that disk while it runs. Only that tester's script checks this.

**Cost.** The first start of a copy, and the first after this upgrade, lists every file of the store. Single files that are put into a store by hand are not noticed.

**Test.** `b1075_` in `crates/cli/tests/user/backups.rs`, and the tester's script on a real disk.
