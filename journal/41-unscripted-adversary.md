# An adversary that nobody scripted

*First written on 2027-01-04, in 74edee1.*

**Problem.** 100,000 random scenarios passed with all sixteen findings of the first audits present. Their adversaries were scripts of
attacks that we had thought of, none made a body of its own, and jobs always finished in order.

**Design.** `mutate` draws a few habits for each seed and keeps them up (swarm testing). See [lab.md](../docs/lab.md#the-unscripted-adversary).
It holds no attack, but it is not innocent: its grammar and its odds were written with the findings in sight, and tuned on seeds below
12,000 with counters in the old `ahead.rs`. So these figures flatter it. A bug that nobody has described is the better test.

## What it finds again

`cargo xtask refind --seeds 4000` on 9161113, from seed 1,000,000. Three seeds in four have shrunk limits.

| Finding | Result |
|---|---|
| 1, as a plain mix-up of work by slot | Found after 20 seeds: a final block's body is not its header's. This is far easier than the original |
| 1, the original `ahead.rs` | Found after 6,177 seeds, twice in 15,000: honest nodes disagree on a block. Measured by hand on 039a93f, with the adversary of b31dca5 |
| 2 | **Missed** in 4,000, and in those 15,000. Found once in 5,000 of the seeds used for tuning (2069, on 039a93f), with the backlog's limit shrunk to a few bytes |
| 7 | Found after 2,214 seeds: no recovery |
| 9 | Found after 56 seeds: a peer costs more replies than the meter allows |
| 16 | Found after 151 seeds: a final block pays too low a fee |
| 4, 5, 6, 8 | **Missed** in 4,000 each |
| 3 | Not tried: there was no fix to take out |
| 10 | Not tried: the meter sees it only above 48 validators, and `explore` draws 19 at most |
| 11, 12, 13 | Not tried: they cost memory or a few slots, and `explore` fails a seed for neither |
| 14, 15 | Not tried: the simulator has no followers |

The aim was 1, 2 and half of the rest, and it is not met: it found 1, and three of the other fourteen. Each miss had only 4,000 seeds. Findings 4 and 5 need a lost disk, for which
few of these scenarios have a validator to spare. Finding 6 needs finalize votes withheld while the colluders are needed for a quorum.

## What was tried, against the original finding 1

| Step | Seeds | A stale job came back | Failed |
|---|---|---|---|
| Every field drawn at random from recent values | 6,000 | 2 times | 0 |
| Early parts at light load too (`early_transfers`) | 3,000 | in 2 seeds | 0 |
| Blocks with few quirks each; large jobs slow at every node | 4,000 | 0 | 0 |
| Honest nodes must agree on validity; more slow jobs | 12,000 | in 2 seeds | 0 |
| Longer runs; previews in most plans where jobs are slow | 5,000 | in 7 seeds | 2 |

No step alone showed a gain. I first guessed that any mix of random fields would get there, but the chain has six links, and a message
that is wrong in two fields stops at the first check. No seed made the forged block *final* on the original code: it was the check on
verdicts that caught it. Steering by coverage was not tried.

## What else it found

- **A second proposal after a clock's jump** (seed 1882, mended in 9161113). The record of each steward's first proposal follows the
  clock, and the block tree does not, so a clock that jumped back and returned let a second block in. The tree's invariant caught it.
- **Open: a bridged partition** (`explore --unscripted --first-seed 1002215 --seeds 1`), with no liar at all. Validator 2 of four reaches
  only validator 3, and nothing is final for 26 s though 0, 1 and 3 are connected. It seems that 3 follows 2 whenever 2 ranks best, and
  the other two are then short of a quorum. That scenario fails for 2 of 300 seeds, on 3d11e99 as well. It was later
  [mended in part](28-late-without-an-adversary.md#the-bridge-again).
- On 039a93f, seed 1002472 had a node call a valid block invalid with no stale job. Why is not known. That code has since been replaced.

**Cost.** A seed with `mutate` takes about 110 ms of a core, and `explore` as a whole 90 ms, from 38 ms before this and the new checks.
