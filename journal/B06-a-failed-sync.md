# B6. After one failed sync, all that a node confirmed from then on was gone at the next reboot

**How it showed.** On a volume that was full for a moment, a node exited, was started again and gave receipts. After a clean reboot its store was back where the sync had failed (`blackbox/disk/failed_sync.py`).

**Cause.** After a failed sync, Linux goes on showing the pages and never writes them. fjall read its last batch from them and appended to it. On the disk there was a hole, which it later took for the journal's end.

**Fix.** Before fjall opens, `store/src/inspect.rs` writes the last whole batch again and syncs it, in whichever journal it lies. No write follows a failed one, so no other can be missing.
The folders that name its lists of tables are synced too. If the unconfirmed end cannot even be read, it is cut off. The guards of [B7](B07-a-halt-is-forgotten.md) are written anew at each start.

The signing record does not have the fault, by a reading of its code. It writes its entry anew at a start. If the power then fails before the next entry, the record lacks the stamp of the entry that failed, and counts as none.

**Test.** `what_is_confirmed_after_a_failed_sync_survives_a_reboot`, in the store's `recovery` tests, zeroes whatever of such a batch was not written again. The script does it on a real ext4, as root.

**Cost.** A start reads each journal whole, up to about 70 MB at a time, and takes about ten more syncs.

**Attacked.** An independent attack ended 173 lives of an archive under load by a kill, ENOSPC or EIO. The program of 1f00fe2 ran 34 of them, on the same store, in between the others.
It also ended 142 lives of a store alone just after a journal was sealed, and aimed a second fault at the next start. No store was refused or went back. No power was cut.

**Attacked again.** [382 power cuts, ENOSPCs and EIOs](runs/disk.md) at random calls under load, at fa403f5, never left a follower lower than it had reported.

**Found by** the audit of the disk, at 1f00fe2.
