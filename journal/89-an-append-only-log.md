# An append-only log in place of a database

**The problem.** Ten bugs (B6, B12, B13, B14, B16, B75, B86, B87, B105, and the stall of the index) had one cause: data that is written once lived in an engine that is built to rewrite it.
About 400 lines parsed that engine's private files to find out what it would do with them. Each body was written to the journal, again to a file of blobs, and then moved by compactions, so a transfer of 90 bytes cost about 320.

**What was built** is in [docs/storage.md](../docs/develop/storage.md). The trial of libraries, and the index, have their own entries.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a body go first? | Straight to its era's file, with the certificates in a journal: two files and two syncs, which can disagree after a power cut. Or all in one frame | One frame. A write is atomic because it has one head |
| Then how is it not written twice? | Keep segments for ever, and point into them: pruning an era then frees nothing while one body of another is in the segment. Copy bodies out: 92 more bytes a transfer. Or end a segment with its era, and hard-link it | Link it if four fifths of it are one era's bodies, and otherwise copy. One rule covers a busy chain (linked), an idle one (the records are dropped), backfill of several eras at once (copied), and eras on another disk (the link fails, so it is copied) |
| What does the fold work from? | A copy of the maps in memory, taken by the writer. Or the manifest and the segment, read again | The files. With copies, a second fold that was queued held places in a segment that the first had removed. Reading again costs 2 MB, takes nothing from the writer, and is the code that a start runs |
| What becomes of a torn end? | Cut it off, as before. Or begin a new segment, whose name says where the last one ends | A new segment. No start destroys anything, and `torn-write` is gone |
| How is rot told from a torn end? | By `confirmed` alone, since a body can imitate a frame (B12). Or also by a later frame, if heads have a secret seed | Both. Before, rot in the write after the noted one passed for torn, whatever followed it |
| Is a body that cannot be read written off? | Only in memory, since a disk may fail for a minute and the body may be the last copy. Or in the log | It was in memory at first. But then a lost era counted as whole after a restart, once one refetched body had made its folder anew, and the node told others that they could prune it. Now the loss is logged, the place is kept, and each start looks again |
| How are the eras moved? | A setting, and code that moves files when it changes. Or a symbolic link | The link. A dangling one stops the start, so an unmounted disk is not taken for an empty one |

**A write that votes wait for** takes the writer's lock, one append, one sync, and an unsynced page of `confirmed`. Other threads take that lock only for the small frame that makes a snapshot count.
They sync their own files each megabyte, so that ext4 never has much to flush before the log's sync. `no_write_waits_for_a_fold_a_snapshot_or_the_index` freezes every other file while 400 blocks are written.
Nothing slows the writer if folds fall behind: the log and the memory then grow. One write does wait for a state, that of `SkipTo`, since nothing else leads to it.

## Figures

The machine was shared, with a load of 40 to over 400 on 32 cores, and so was the disk.

| `peak`, with 2,048 bodies kept | A write: p50, p99, p99.9, most | A bare sync of one byte, meanwhile | Written for each transfer |
|---|---|---|---|
| Blocks 1 to 2,048 | 1.7, 13, 18, 47 ms | 0.3, 4.5, 7.6, 15 ms | 103 bytes |
| To 4,096 | 1.2, 23, **90**, 223 ms | 0.4, 7.9, 56, 238 ms | 102 |
| To 6,144 | 1.3, 13, **21**, 34 ms | 0.4, 4.4, 9.3, 16 ms | 99 |
| A second run, of the final code: to 2,048 | 3.7, 17, **24**, 30 ms | 0.4, 7.3, 11, 11 ms | 103 |
| To 4,096 | 4.8, 58, **175**, 235 ms | 0.8, 15, 108, 312 ms | 103 |

**So the target of 20 ms at p99.9 was met in one window of five.** A write took about twice a bare sync there, and the machine was never idle. The benchmark makes its three writes back to back, so each also waits for the last one's sync of `confirmed`.

One real validator with 400,000 wallets took 3,000 transfers a second for 280 s, side by side with one of bc055182. Its bytes include the signer's, and 17 for the first snapshot, which is whole.
No segment filled in that time, so the folds are only in the benchmark's figure. A fourth pair never began, as the load generator hit both nodes' rate limit.

| | Bytes written for each transfer, old and new | Most memory, MB | A client's wait at p99, ms |
|---|---|---|---|
| The new one unoptimized | 364, 129.9 | 108, 146 | 1,139, 1,140 |
| Both release builds | 364, 129.5 | 112, 145 | 1,161, 1,142 |
| Again | 366, 130.3 | 116, 148 | 1,366, 1,338 |

**The node takes about 32 MB more memory.** The index's entries in memory are the likely cause, but that was not traced.

## Faults

`tests/campaigns.rs` runs the production code, with its guards, on a disk in memory. That disk drops, keeps or tears by sector whatever was not synced, forgets unsynced names, and after a failed sync shows pages that it will never save.
A script of 108 batches has abandoned blocks, a skip, pruning, recovery, footholds and a fork. Beside it is a plain account of what must be held after each.

- **Failed calls.** Over 50,000 power cuts, kills, full disks and single EIOs, about a quarter of each, each at a random call, those of starts, folds and snapshots included. Half of the seeds had the real threads, and a reader.
  After each, the store opened with no operator, had every confirmed batch and at most one more, and gave no wrong answer.
- **5,000 flipped bits,** each in a file drawn evenly. None was believed, none passed for a torn write, and no fork was forgotten. The script is too short for the index to write a file, so that has its own tests.

| File | Whole | One body fetched again | Gone back, and caught up | Needed an operator in the first version |
|---|---|---|---|---|
| `confirmed`, `evidence` | 490 | | | 0 |
| Eras | 5 | 1,512 | 11 | 11 |
| The log | 5 | 14 | 409 | 410 |
| The manifest | 412 | | | 410 |
| Packs | 735 | | | 742 |
| Snapshots | 692 | | 715 | 716 |

**The first version only named the damage,** as the old store did: 2,289 of 5,000 flips meant moving the whole store aside. That is worse now that a keeper's eras would go with it, and packs are the files that have years to rot.

| Damage | Options | Chosen |
|---|---|---|
| A pack | Fetch the page from peers, which needs a new request, and cannot bring back this node's own certificates of abandoned blocks or the places of its bodies. Or parity | Two XOR pages and a second table, for 2% more room |
| The manifest | Rebuild it from packs and eras. Or write it twice | Twice, with the guards' code |
| A frame, a snapshot, or a body that a start needs | A new store, as an operator made before. Or go back to the last sound point | Go back. The result is an old copy, which the signer and `confirmed` already make safe, and it loses less than a new store |

Only a node goes back. `tessel signer init` takes its floor from the store's certificates, and must not take it from fewer. A failed read never causes it, since on the only holder of the last blocks that would make a passing fault permanent.

The test of a real validator failed once, as the node stopped just after it had gone back. The rot had reached into the body of a block that was final only by the frames that were set aside.
One more restart would have healed it, but now a start checks the newest 16 bodies that are not final.

**Fresh seeds, and the threads' other orders, then found four bugs.** That new check read a body without looking again after a fold had moved it, and so dropped a sound block. All reads now go through one function that does.
And a start built on a manifest whose name an earlier process had failed to sync. Real folders were synced there only by accident.
After a skip's sync had failed, a snapshot that was waiting wrote its layer under the number that the skip's frame named. That showed twice in 60 runs of the campaign.
And an era that was pruned, and of which only empty bodies came back, had no folder, so each start took it for lost. Each has a test of its own now.
A story on real processes found that one failed read of a body at a start was called damage. It is now an error of the disk, and the next start goes on.

**A second reader found a loss.** Folds removed every era that the manifest did not need. With a new or restored store beside a link to a full disk of eras, that was all of them. Now a store removes only folders that it made, and renames a file that is in its way.

**The tests were tested** by taking out one line at a time. They caught the missing sync of a frame, of a segment's name, of a draft and of an era's link; the rewriting of the last frame; each of the two ways to tell rot; and the check of the last frame's bodies.
They missed a reader that does not look again after a fold has moved its body, since that race is too narrow for threads to meet. `nor_a_body_that_a_fold_moves_...` now runs the fold inside the reader's open.

**Not solved.** A pack that is deleted, or has two bad pages under one parity, still needs an operator. So does a node that has lost its state and has no `accounts.bin`.
The campaigns run in memory. On real files there are the kill test, the test of damage to each file, a validator that heals among its peers, and `power_cut.sh`, which needs root and was not run again.
