# 431. Records that come home in one piece, and hosts that finish soon

**The problem.** Three minutes at 30,000 a second are 5.4 million transfers and 800 blocks. On the hosts that we can borrow, one copy home may take 270 kB from each of 240. Drills of half that time and a fifth of the transfers had left 125 to 350 kB a host.
And after the load, every host checked every signature again: 5.4 million of them, 240 times, on machines that cost by the second.

## The record

| Change | Why it helps |
|---|---|
| A row is named by its place among the host's own rows, and a node only if it is not the row's | The merge can work both out from the seed. One row in 240 took about 10 bits to name |
| Receipts are sorted by node, and a busy wallet's are kept together. Places in a block are stored as differences | Neighbours then share a block and a time |
| Entries are sorted by validator, and their facts numbered by round | Five validators go through the same facts in the same order |
| A phase's gauges are joined, and stored gauge by gauge | They were cut every 20 s, only so that a kill would lose little |
| Each column is a block of its own for zstd | A block has one Huffman code |

The changes were not measured apart. Nothing that the checker reads is left out.

This is a real host with five validators of ten on `world`, after 180 s, 800 blocks, three phases and about 22,500 transfers, which is the mean host's share at the target.

| Part | kB |
|---|---|
| Blocks, votes and stages, each once. 51 kB of it is two hashes a block | 86 |
| When each validator reached them | 37 |
| Receipts | 31 |
| Gauges | 26 |
| Blocks executed again | 5 |
| **All** | **185** |

Among 1,200, blocks are larger and times more scattered, so we expect about 200 kB. **That was not run.**

**The busiest hosts do not fit.** Zipf's law gives one wallet 7% of the load, or 400,000 rows. In an overloaded drill of 5.4 million rows on two hosts, a row took 1.05 bytes, refusals and retries included. At that rate the hosts of the six or seven busiest wallets must be fetched by themselves.

**Rejected.** Hosts could leave out the hashes that all of them have, and save 51 kB. But then one host's record could not be read without another's, and a lost host would take others' evidence with it.

## After the load

Each host still compares every stored body with its header's root, and plays every transfer through the checker's ledger. But a block's signatures, transfers root and state root are checked by six hosts, drawn from those that no fault touches.
Hosts that hold the same bytes would reach the same verdict. Each host also checks its own last four blocks, which others may lack. With a partition in the scenario, or six such hosts or fewer, all check everything, as before.
If all six lack a block, the merge says that it was not executed again.

With 2.5 million transfers in the chain, a host's share of a fortieth, and two hosts on three cores, this took 3.5 s. Reopening the stores took 0.7 s, reading the blocks up to 7 s, and sorting out the workload's own transfers 2.7 s.
Sealing 2.7 million rows took 18 s more, where a host of 240 has 22,500. The old way was not timed at this size. Its signatures alone would take about 24 core-seconds a host.

Before the load, five validators of 1,200 were up 5.3 s after the command, on three cores. The chain's warm-up is now three slots, where it was five.

**Not done.** A host still waits out the drain and two slots more, since without a controller it cannot know that the others are done. That is about 9 s beyond the drain.

## The merge

The 5.4 million rows above, over half of them unpaid, merged in 60 s on three cores. A quarter of that was deriving new wallets again at each use. With each derived once it takes 47 s on little more than one core, and 1.5 GB, and the report is the same to the byte.
Copying the validators' entries until they were 3 million added no time that could be measured, and 0.4 GB. A real drill among 1,200 has about 11 million.
