# 95. Who keeps a final block?

2027-01-08

**Problem.** Validators pruned by the clock, whether or not anybody had a copy. So an archive raced them, and to win it withheld its vote. That
gave B10, B52, B106, B114, B129, B130, B137, B163, B168, B169 and B174. Each fix added a wait or a fetcher: three fetchers of 861 lines, and
five places in the router. Three expected failures were left, and one of them lost bodies.

**Choice.** Each era has keepers, nobody else prunes it before most of them have it, and nothing waits. [docs/history.md](../docs/operate/history.md) has the rules.

| Option | For each year at 3,000 transfers a second, among 1,200 (calculated) | Why not |
|---|---|---|
| Never prune | 8.5 TB on every disk | Full disks stop the chain |
| Peers hold bodies for an archive, for a bounded time | | One that is away for longer still loses them |
| Erasure-coded pieces | 21 GB each. 801 chosen validators must fail to destroy an era | Repairing one disk downloads all 8.5 TB, and pruning needs a new certificate |
| **21 keepers** | 149 GB each, which is also the repair. 21 chosen validators can destroy an era | |

## Smaller choices

- **An era is counted in blocks,** 4,096 of them, and not in slots as first planned. A height then names its era with no header. That matters to a node that starts
  from a checkpoint, and to a client that asks by height. A stall makes no empty eras either. The price is that an era's size in bytes varies with the blocks in a slot.
- **A keeper says that it keeps the era,** and not only that it has it. Nodes that disagree on the draw, by their `era_blocks` or later by their epoch, could otherwise each prune on the other's word.
- **Keepers must have what the pruner has,** and not the whole era. On a chain that pruned before, one era is only half there, and would never have been confirmed.
- **A confirmation is good for eight slots by the clock.** It was first counted in slots that the node had seen begin, so a node that was paused for a day would have pruned on old answers.
- **A follower prunes by age alone.** It cannot reach the keepers, and nobody counts on its copy.
- **An archive catches up like any node.** `sync` no longer knows what an archive is. So a follower that is an archive serves while it still has a gap, and fetches a block of that gap for a client that asks. At first it answered 404 or 410 for a transfer in that gap, which clients take as an archive's last word. The black-box check found that, and it now answers `busy`.
- **A follower passes over a denied body after 30 slots,** and no longer asks silent upstreams how far they are. A hole now costs its clients a fetch, and not the block.
- **A block's record is its body and its nonces,** checked against the header with any later state. Counting nonces back from the state had forced an order, newest first, and so two more fetchers for the other orders. `Rewind` is gone.
- **Blocks fetched for a client are not stored.** Storing them would have let the old code serve them unchanged, but clients could then write to a validator's disk.

## Results

The machine was shared with other builds and tests throughout.

| | bc055182 | Now |
|---|---|---|
| A needed archive, 900,000 transfers behind, until the chain has its next block. Four real validators on four cores, release builds | 73.3, 74.8 and 73.5 s | 4.5 s in each of three trials |

The story `long_absence` has seven real validators under 200 transfers a second, with a window of 40 blocks. A follower that is an archive is away while every disk is lost, a third at a time. Then a validator that is one is away too,
while the other six lose theirs again. In two runs the follower then had all of about 980 blocks after 4.1 and 3.0 s, and the validator all of about 1,020 after 12.2 and 10.8 s. A third run was stopped to free the machine.
Before upstreams fetched on their followers' behalf, the same follower's history started at 441. The story was not run at bc055182.

In the simulator, an archive that missed ten windows ends with every body among 7, 13 and 40 validators, whose disks were all lost meanwhile. So did one among 200, of whom 30 lied and 105 lost their disks. That was one run, and is not a test.
Of 400 fresh random scenarios, which pruned 6,300 eras between them, none broke a promise.

Those trials ran one build after the other, and not alternately. They are of this change alone, which does nothing for an archive that returns to a chain that moves: that took 57 s, until [the later changes to catching up](99-what-a-restart-keeps.md).

**Size.** The aim was a smaller replica, and it was missed. Without tests, this change took about 1,450 lines out of the replica and the ledger, and put about 1,600 in. Of those, about 190 fetch for clients
and followers, and others find rot and count copies, none of which the old code did. The router lost its five decisions about archives.

**The checker.** In the simulator, each pruning is checked against the keepers' own disks. It named three bugs that were switched on in the code, and are now in `planted.toml`: pruning too young a body, an era that the node keeps, and one that its keepers lack.

## Still open

- Nothing audits a keeper. One that says falsely that it has an era is found out only when it is asked for a block, and `copies` counts its word.
- Old blocks are read on the workers that also serve peers. While a disk of old eras hangs, a node votes but serves nobody.
- When validators change, a displaced keeper prunes by the usual rule, but a node draws its lots only once for each era in a life. Handovers must make it draw again.
- A needed validator on a link of 1 Mbit/s, after a stall of 15 s under 100 transfers a second, broke a promise in 3 of 6 seeds with history's fetching switched off, and in 5 of 6 with it on. The transfers
  that are forwarded to it probably fill its link, but that was not traced.
