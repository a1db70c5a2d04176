# From the last cut to the vote

*First written on 2027-01-04, in eb557a0.*

**The problem.** With [the body spread ahead](25-spreading-ahead.md), 1,200 validators still took 167 ms from seeing a header to finding
its block valid (medians). The last part's second hop is some of that. The rest is work, on hosts with 2.5 validators to a core.

The candidates came from reading that path. A profile of four validators, taken once they were written, agreed that nothing
stands out but signatures. Of all samples, the clients' included, workers had 20% and core threads 10%. The curve's arithmetic was
half of the workers' share, and looking accounts up was at least a sixth of the core threads'.

**Measured** with 20 validators on 8 cores, 3,000 transfers a second, for 32 s, with seeds 1 to 3. The network was `lan`, so that
only the work shows. Four drills ran at once on [the 32-core machine](runs/one-machine.md), and changed cores each round.
Each row adds to those above it. They were stacked on dfccc91, and the hashes are those that they have since landing. Times are in ms.

| | Seen, p50 | Valid, p50 | Final, p50 | Final, p99 |
|---|---|---|---|---|
| dfccc91 | 32, 28, 27 | 129, 123, 123 | 221, 204, 204 | 316, 286, 277 |
| dfccc91 again | 26, 28, 27 | 119, 121, 117 | 204, 207, 186 | 270, 288, 278 |
| AVX-512 built in, which this machine lacks | 31, 29, 29 | 134, 127, 123 | 219, 212, 205 | 330, 287, 267 |
| ae6b069: a cut looks only at senders with something left | 27, 23, 23 | 127, 117, 118 | 213, 192, 197 | 311, 257, 269 |
| f9789d2: the tree of transfers grows part by part | 22, 21, 21 | 111, 105, 106 | 195, 191, 196 | 287, 255, 257 |
| 4ba2922: the last shards leave before the header is made | 26, 26, 26 | 107, 104, 97 | 204, 186, 177 | 314, 280, 271 |
| **2e25a7f: cuts at 280 and 90 ms before the slot, for one at 250** | 18, 16, 17 | 56, 54, 52 | 138, 128, 133 | 198, 205, 211 |
| Thin LTO and one codegen unit | 19, 15, 16 | 52, 48, 51 | 139, 117, 122 | 258, 185, 191 |

**Kept: the four commits.** The further cut is most of the gain: the last part holds about 270 transfers where it held 750. It
sends 1% more, and small batches cost more: on another EPYC, 12,000 signatures took 216, 208 and 185 ms in batches of 256, and 151,
146 and 130 in batches of 2,048. That did not show in a validator's mean of 0.16 cores.

The other three take about 20 ms off the time to a valid block together. None of them alone moves finality by more than the
noise. 4ba2922 is the weakest: the header is seen 5 ms later, and the p99 was worse in all three rounds, though within that of
dfccc91. We kept it because shards take two hops and the header one, and did not measure it alone on `world`.

All four against their parent, with 64 validators on `world`, alternately:

| | Valid, p50 | Final, p50 | Final, p99 | Wait, p99 |
|---|---|---|---|---|
| 0d3582a | 170, 165, 152 | 354, 354, 337 | 467, 444, 437 | 4,424, 4,409, 4,399 |
| 2e25a7f | 127, 112, 105 | 324, 304, 280 | 414, 414, 451 | 4,394, 4,354, 4,361 |

**AVX-512 (3723465)** is chosen when the program runs, so the row above shows only that the fallback works. On a loaded Xeon that
has it, a signature in a batch of 1,024 took 14.7, 14.5, 14.7, 14.6 and 14.5 µs of processor time, against 17.1, 18.2, 17.9, 17.1
and 17.3 without.

**Not kept: LTO.** It may be worth 3 ms to a valid block, but its finality overlaps the row above, and it slows every release build.

**Wrong guesses.** We expected 30 ms of finality from the three small changes, and 25 from the cut. It was about 20 and 50.
The copy of a draft's changes before each part looked costly, but there are none to copy once the part before is settled.

**Left alone.** After a block is valid, most of the remaining 80 ms passes between justified and final, where two syncs wait on a
disk that all these validators share. The block's own write, with 12,000 index keys, may be in their way. Making the last cut before
the slot starts would improve the figure for finality and nobody's wait, so we did not try it.
