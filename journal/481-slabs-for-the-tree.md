# 481. Slabs for the tree, and a hundred million accounts

## The problem

After the first changes of [entry 480](480-a-block-from-batches.md), a third of hashing the state was still waiting for memory. A new fork shares two or three neighbours, and an `Arc` keeps its count with its value.
So each neighbour cost a miss to share and another to drop. Each was on a page of its own, and with cold caches finding a page's address takes longer than the miss itself.
Among 50 million accounts, freeing also overflowed the list of spare nodes, and took 0.8 µs a transfer.

## The options

Each cell is µs a transfer, inside the round and then to free the state. The builds of one run shared a core.

| | 3,000 among 400,000 | 20,000 among 50 million | Bytes an account, for the tree |
|---|---|---|---|
| `Arc`, groups of eight | 1.94, 0.21 | 5.36, 0.84 | 27.3 |
| Slabs, groups of eight | 1.71, 0.10 | 3.77, 0.29 | 24.7 |
| **Slabs, groups of four** | 1.52, 0.13 | 4.22, 0.38 | 33.3 |
| In other runs: `Arc`, and the same with huge pages for the whole heap | 2.32, 0.25 and 2.01, 0.18 | 4.78, 0.80 and 3.90, 0.66 | |

Groups of four are better for the main job, and more so without AVX-512. Among very many accounts they are a tenth slower, and take 0.6 GB more than before for each 100 million.
Huge pages for the whole heap could make the thread that votes compact memory, as [entry 448](448-wake-ups-and-page-faults.md) says. With slabs only a thread that grows the state can.

## The design

A slab is one aligned huge page, with a count for each of its places at its start. A node's address gives its count, and the counts of 400,000 accounts' nodes take about 200 kB.
Zero means free, so dropping a leaf touches only its count, and there is no list of free places. A cursor goes round the counts, and the pool grows if a lap finds less than one place in sixteen.
Empty slabs go back to the system after a large state has been freed. The addresses are in slabs too, 1,024 to a place.

It is unsafe code, in one file, behind an interface like `Arc`'s. Its tests drop, reuse and trim from four threads, and the tree's property tests run on it. Miri is not installed here, so it has not run.

## Among 100 million

The benchmark takes 3.3 µs a transfer inside the round, and 0.44 to free. So 100,000 a second would take 0.4 cores for the state.

One real validator was offered 70,000 a second for 20 s, to payees drawn evenly, of which a tenth were new. **It shared its four cores with the driver,** which signs and verifies every transfer. Each build ran once.

| | With the slabs | And `number_of` | And overdue transfers prefetched |
|---|---|---|---|
| Paid a second, over the run | 37,700 | 46,300 | 34,300 |
| The core thread, µs a transfer | 19 | 15 | 17 |
| The lanes' thread | 7.6 | 3.4 | 3.5 |
| Memory at the start, and the most | 7.7 and 8.7 GB | 7.8 and 9.1 GB | 7.7 and 8.8 GB |
| Founding the chain, which no change touched | 52 s | 57 s | 81 s |

During the third the whole machine had a load of over 500. So these runs show no gain in capacity, and only the lanes' thread has clearly changed.

Finding an address walked the tree as well, though the pool and the courier need only a recipient's number. And long lists were prefetched whole, so their first lines had gone before they were read. `State::number_of` and windows of 256 mend both.
A quarter of the core thread was then still in look-ups, probably those of overdue transfers that are screened again. They are now prefetched too, with no gain that the third run could show.

**100,000 a second is not reached.** The core thread would have to take under 10 µs, and the rest of its profile is the pool's own trees and tables. Most of that is not a matter of the number of accounts.
While the first states pile up, a third of the workers' time is the kernel clearing new pages, which this virtual machine is slow at.
