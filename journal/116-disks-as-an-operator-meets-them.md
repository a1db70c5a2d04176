# 116. Disks, as an operator meets them

The store, the migration, the keepers and catching up were all new on one day. This is a test of them from outside, on real processes, made from the
manual and the code, without the journal.

**Method.** Four validators and some followers ran on three cores of a shared machine, in dev builds, with slots of 0.4 to 1 s and a light load. Clients recorded each receipt,
balance, verdict and failure proof, and each run's record was checked against the whole feed, mostly an archive's. Two chains had real eras of 4,096 blocks, and the rest had
eras of 16 or 32. The scripts were throwaways, and are not in the repository.

## What is promised, and what was seen

| Promise | Tried | Seen |
|---|---|---|
| `expired`, `nonce_used` and failure proofs are never said of a paid transfer, and receipts and balances are true | Every run: over 250,000 verdicts | Held |
| An old store migrates whole, whenever it is killed | Six homes of bc055182. Three had 25 kills each, which fell before, in and after the import | Held |
| So does a backup from before the upgrade, put back after it | An archive, a validator and a follower | Held |
| Keepers fetch what was pruned before the upgrade | From a validator that is an archive, and from files that a follower had exported | Held. One wrong bit in a file cost one block, and the message named it |
| A damaged, old, copied or lost store costs only time | 100 mishaps, one at a time, in the last two runs: wipes, old copies, `tar`, copies of a running store, another validator's store, bursts of kills, and a bit, a page, a cut or a deletion in a file. In half of them the validator was needed | Held, each with one start. A new archive behind a pruning follower then got every block |
| Many restarts do no harm | 150 in a row, each within half a second | Held. Five files `N.was-SIZE` stayed behind |
| Eras can be on another disk | It was read-only, full, covered by another mount, and hung | Fault 3, and see below |
| An archive is whole when `history_start` is 1 | Its eras were removed, or one file of them | Fault 1 |
| The index is rebuilt | It was removed, alone and with the eras | Fault 2 |
| Any node serves any old block | 60 clients asked a pruned follower and a validator for old receipts, for 15 s each | All 4,498 were given. No gap in finality was seen to exceed 150 ms |
| Evidence survives | The stories `rotten_halt` and `upgrade_halted` | Held |
| Memory and open files stay level | 9,400 blocks | 37 to 44 MB, and under 70 files |

## Faults, all mended

1. **A lost era came back as held.** Only its missing folder showed the loss. Once a fold had made the folder again, a restart counted the whole era as held. In an archive, the blocks
   that were lacking fell from 9,269 to 553 over two restarts, and over half of the paid transfers gave 404. One with a deleted file said that its history started at 1. Losses are now logged: see [entry 89](89-an-append-only-log.md).
2. **A follower that had lost its eras and its index gave 503 to every look-up,** with no end, since the index waited for bodies that it would never fetch.
3. **A read-only disk of eras could not be read,** since files were opened for writing too. Clients got 500, the node stopped, and `tessel history export` could not save the eras.
4. [B250](B250-an-archive-that-finds-rot.md): the request that found a block rotten was told `history_unavailable`, even by an archive.

Two of its cases, at validators that were no archives, came in a further run of 39 mishaps, which also had the slow return below.
The first three faults were tried again on real processes after their fixes, and held.

## What is open

- **A deleted file of an era is noticed only when something reads it.** Until then the node counts its blocks as held, and says so to those who prune. The reading back covers five eras a day, and at a block a second 21 are made.
- **A pack that is missing, or has lost 32 kB in a row, is not fetched from peers.** The first one stops every start, and other damage gives 500 for its blocks. Both say so.
- **A disk of eras that hangs holds no vote up, but the node serves no peer,** since those reads share the workers' one background thread on two cores. `/health` stays 200.
- **bc055182 starts on a migrated home,** and makes a new store beside the real one. This release then refuses to start until that is moved aside, and says so. The guide now does too.
- **One slow return is not explained.** With three chains on the three cores, and a load of 270 on the machine, a wiped validator stayed behind for 40 s and then 90 s, while its peers finalized.
  With one chain it took 1.3 to 3 s in four tries, and the same mishaps with the same seed later had no such case. The test's own relay may have been starved.

## A wrong guess

The first run of mishaps seemed to lose 24 blocks. It went on to the next validator as soon as `tessel_lacking_blocks` was 0, and that metric was up to a slot old, so it had taken every
keeper's copy within 15 s. [history.md](../docs/operate/history.md#what-can-still-be-lost) names that case. Later runs waited until the metric had been 0 for three slots. An operator who replaces disks in turn should wait as well.

**Not tried:** power cuts, a full main disk, stores of 1f00fe2, the SDK's cursors and journals across the upgrade, and merges of the index. The stories and the store's own tests are all that cover those.
