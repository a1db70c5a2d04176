# B1180. A node denied a paid transfer while its last copy could not be read

**Fixed.** A lead of an independent test of the store, by a model, and then shown on a real node.

**Seen.** A lone validator was restarted with a bad page in an old block. It said `busy` for a few seconds, and then `not_found` for a transfer in that block, until the page could be read again.

**Cause.** The block's entries in the index had been only in memory, and could not be built again. Once no peer had the block and the search was done, it counted as gone for good, though the node went on trying to read it.

**Fix.** A look-up that finds nothing says `busy` while a lost block is not indexed and may yet be read. That is while its last read failed, the disk of eras hangs, or the search could not read some file for it.

**Cost.** If such a read fails for good and nobody has the block, every unknown id gets `busy` until the operator imports the block or forgets its era. Bodies that are wrong or missing hold up nothing, as before.

**What failed.** At first a former folder of eras that was not there counted as unreadable. Once a failing disk had been thrown away, every unknown id got `busy` for good, as an independent test by a model showed. Such a folder is still searched again, but no look-up waits for it.

**The rest, mended later.** If the last copies are behind rot in the log, the store has forgotten that it held them. While `store/damaged` could not be read either, their transfers still got `not_found`. One rule now covers every block that the node keeps and has not indexed, whether it is noted as lost or not.

That had been put off, since one lasting bad sector there keeps an archive that lacks an era `busy` for unknown ids. But `not_found` can make a payer pay again, and `busy` cannot. The log names the cause and three ways out: mend the disk, import the blocks, or move the file away.

**Tests.** `b1180_` in `crates/replica/tests/cluster/keepers.rs`, of which one was an expected failure before, and in `crates/store/tests/set_aside.rs`.
