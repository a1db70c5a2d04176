# B7. One wrong bit erased a fork's evidence, and the halted node gave receipts again

**How it showed.** With one bit of its journal flipped, a halted follower started at an earlier height, without its evidence and without a word (`blackbox/disk/halt_is_forgotten.py`).

**Cause.** fjall takes a bad tag or length for a torn end, and cuts off all that follows. Nothing outside fjall knew how far the store had come. And the advice for a damaged store, to move it aside, threw the evidence away too.

**Fix.** Two files lie beside the store, so that they outlast it (`store/src/guards.rs`). Each holds two copies with checksums.

- `data/evidence` is synced before the store's own copy. A start joins the two, and refuses to go on if both of the file's copies are damaged.
- `data/confirmed` is written after each write, before anyone can read that write, and [synced at once beside the next](B64-two-syncs-on-slow-disks.md). It names the write, and the highest block that was ever applied.
- A journal that breaks within the confirmed writes is refused before fjall sees it, so nothing is changed. That includes the very last batch.
- A store that is whole but behind, such as an old copy, a journal that just ends or a new store, starts. The node logs a warning, and is `catching_up` until it has that height again, whatever its peers say.

An old copy of all of `data` takes the guards back with it. Only peers can tell the node of that. If `data/confirmed` is lost, the journal is refused only where a whole batch follows the break.

**Tests.** In the store's `recovery`: `a_wrong_bit_in_the_frame_of_a_confirmed_write_...`, `evidence_outlasts_the_store_...` and `a_store_that_has_gone_back_...`. In the node's `cluster`: `a_node_whose_store_has_gone_back_does_not_answer_from_it`.

`blackbox/disk/any_bit.py` flipped 5,000 bits, one at a time, over the 43 files of a follower with snapshots, a sealed journal and pruning. In half of them it had halted on a fork.
It said that its store was damaged and stopped 2,881 times, and said so and failed `/health` 127 times. In the other 1,992 it had its height, and its evidence or all of 40 receipts.
`any_call.py` ended 360 lives under load at a random call of the disk: 98 by a power cut of a real ext4, 98 by ENOSPC, 79 by EIO and 85 by a kill. It never came back lower than it had reported.

**Cost.** Two syncs for each write to the store, for one. A validator among four made six for each block, for three, and each new one took 0.2 to 0.6 ms on that disk. If the blocks that a node reported are lost everywhere, it takes no transfers until the chain is that high again, or `data/confirmed` is removed.

**What failed.** Refusing a journal only when a whole batch follows the break. Rot in the last batch then passes for a torn write, and a block's body can imitate a batch.

**Attacked.** An independent attack found no wrong answer, and five gaps, which are closed:

- The guides moved and backed up only `data/store`. If that was damaged, or lacked the evidence, the halt stayed behind. They now name `data/evidence`, and the error for a damaged store says which folder to move.
- One unreadable page of a guard failed every start, though its other copy was whole: `a_page_of_a_guard_that_cannot_be_read_...`.
- A `confirmed` that was behind the journal, as when a copy is put back after a new store has run, let rot pass for a torn write. Such a note now says nothing: `the_note_of_another_store_...`.
- A node that was level with its peers, and below the height in `confirmed`, gave as its reason only that it had "reached round 9 of 9". Its status and its log now name the height, and what to do.
- The test in the node's `cluster` passed without the guard, since [B18](B18-nodes-without-stores.md)'s rule holds that node back too. `a_node_that_is_level_and_below_what_it_once_reported_...` does not.

The checks of the trees' seals come after fjall has opened the store. So a store that only they refuse may have been flushed or cut.

**Attacked again.** A second attack read the guards and `inspect.rs` against fjall's recovery, and [repeated the flips and the faults](runs/disk.md). It found no wrong answer and no forgotten fork, but [B75](B75-rot-that-only-a-compaction-reads.md), and this:

- `tessel state` did not look at the note. A halted node whose store was moved aside stays at height 0, so without `--height` the command wrote the genesis's balances as the node's last. It now refuses.
  The test is the end of `a_halted_nodes_store_gives_the_balances_...`.
- `any_bit.py` could copy its store after the sealed journal had gone, and then flipped no bit of one. It now keeps that journal.
- `any_call.py` counted a start that failed with no fault as a plain kill, as long as a later one ran. That now fails it.

**Attacked a third time.** [5,915 fresh flips](runs/disk.md) in stores with a sealed journal, and each file removed, emptied, halved and holed in turn, gave no wrong answer and no forgotten fork.
Reads that fail had not been tried, and led to [B86](B86-a-failed-read-cuts-the-journal.md).

**Found by** the audit of the disk, at 1f00fe2.
