# Room for millions of accounts

*First written on 2027-01-05.*

## The problem

At 4 million accounts a restart took 25 s, and every snapshot wrote 420 MB, on an idle chain too. Now and then a block that opened accounts took
far longer than its neighbours. [The results](runs/crowding.md#millions-of-accounts) have the figures before and after, and the commands.

| Cost | Cause | Now |
|---|---|---|
| Writes | A snapshot was the whole state, 48 bytes an account, and the engine writes everything twice: to its journal, and to a table | A snapshot writes the accounts that changed |
| A restart | Up to 255 blocks were executed again in full, each with its ids and a new state root | The blocks are added up, each account is visited once, and one root is checked |
| | Loading merged the directory's runs again and again, and looked each account up to see whether it was repeated | One sort, in which repeats are neighbours |
| A slow block | The directory was a few sorted runs, and one block in a doubling merged them all | It is a trie of small buckets, shared between versions as the accounts' tree is |

The state's root, the snapshots' heights and the pages that peers fetch are unchanged.

## What a snapshot writes

The generator's traffic among 4 million accounts, which are 15,625 chunks, over the 256 s between two snapshots (`tessel-lab workload`, seed 1):

| Transfers a second | Accounts changed | Chunks changed |
|---|---|---|
| 10 | 0.08% | 19% |
| 100 | 0.6% | 81% |
| 3,000 | 11% | 100% |

| Option | |
|---|---|
| Write only the chunks that changed, or update a flat file in place | Ruled out by that table: it saves nothing but on a chain that is nearly idle. Not built |
| A key for each account | Compaction would copy unchanged accounts, and a start would read 4 million keys. Not built |
| Take a snapshot only once enough has changed, since the bodies are a log already | The least code. But peers ask for snapshots by height, and one that joins would have to check every signature since. Not built |
| Keep the last two states in memory, and serve peers from those | At the peak each would hold a second copy of much of the tree, which 256 MB has no room for. Not built |
| **A chain of records for each chunk: all its accounts, and then patches** | 17 bytes for each account that changed. **Chosen** |

A chunk is written whole again once its patches are about as long as it is, so a state is written at most about twice for what changed, and read from
at most a few times its size. That limit differs from chunk to chunk, or even traffic would make all of them due in one snapshot. Records are keyed by
height, so a snapshot that is being written changes nothing that a peer is reading, and one that a crash cut short is removed by its height.
A patch is the difference from what the disk holds, so no old state is kept in memory for it.

## A start

Our first replay kept one draft for all the blocks, and hashed once at the end. A restart then took 6.5 s, of which loading was 2.4: each transfer still
looked two accounts up, at random in 400 MB, and hashed its id. Now each transfer becomes two postings, which are sorted by account, and a restart takes 3.5 s.

That replay applies no rule, and needs none. These blocks were valid when they were stored, and the result must have the root in the last final header.
The snapshot is checked against its own header first. A start no longer checks each old body's transfers against their root: they do not bear on the state.

## The tests

`crates/store/tests/snapshots.rs` films the disk after every write. From each frame it serves every chunk of both snapshots, starts, and goes on at other heights.
Each of five planted faults failed a test: no patches, no removal of spent records, removing them one snapshot early, no removal of an interrupted snapshot,
and no check of the last root.

## Left as it is

- The first snapshot of a chain, or of a node that joins, is still the whole state, written twice. It slows the blocks beside it.
- A snapshot in which anything changed also lists every chunk's root, which is a 384th of the state: 0.5 MB at 4 million accounts.
- A start hashes the whole state on one thread, so its time grows with the accounts. Believing stored hashes would be quicker, and is what we will not do.
- Every account is still in memory, and a node that joins holds all the pages until it has the last.
- Most chunks come due only after some twenty snapshots at the peak, which no run on real nodes has lasted. Only the store's tests reach that.
