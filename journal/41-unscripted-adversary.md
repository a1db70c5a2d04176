# An adversary that nobody scripted

*First written on 2027-01-04, in 74edee1.*

**Problem.** 100,000 random scenarios passed with all sixteen findings of the first audits present. Their adversaries were scripts of
attacks that we had thought of, none made a body of its own, and jobs always finished in order.

**Design.** `mutate` draws a few habits for each seed and keeps them up (swarm testing). See [lab.md](206-details-that-left-the-manual.md#the-unscripted-adversary).
It holds no attack, but it is not innocent: its grammar and its odds were written with the findings in sight, and tuned on seeds below
12,000 with counters in the old `ahead.rs`. So these figures flatter it. A bug that nobody has described is the better test.

## What it finds again

`cargo xtask refind --seeds 8000 --first-seed 5000000`, run once on 510789c. All tuning was on seeds below 70,000.
Each count is one sample of a waiting time, so another range could give several times more or less.

| Finding | After seeds | Seen as | First attempt, 4,000 seeds on 9161113 |
|---|---|---|---|
| 1, as a plain mix-up of work by slot | 5 | No recovery. This is far easier than the original: see below | 20 |
| 2 | 108 | \* A justified block is not valid after four slots. In tuning the chain also stopped for good, once in 4,000 seeds | Missed |
| 3 | **Missed** in 8,000 | It needs colluders who time a certificate to 20 ms, for 15 slots in a row | No fix yet |
| 4 | 1,417 | \* A validator signs four slots ahead of every quorum. That is the cause, not yet a conflict | Missed |
| 5 | 1,666 | An honest validator signs conflicting votes | Missed |
| 6 | 523 | Nothing more is final | Missed |
| 7 | 323 | No recovery | 2,214 |
| 8 | 2,396 | No recovery | Missed |
| 9 | 488 | A peer costs more replies than the meter allows | 56 |
| 10 | 1,918 | \* A validator that is no steward tells everyone of a certificate | Not tried |
| 11 | 9 | \* A node keeps 250 kB of one peer's messages. The simulator does not decode, so the bounds of decoding play no part | Not tried |
| 12 | 227 | \* An honest leader's block is not valid within a second | Not tried |
| 13 | 657 | \* The same, with the backlog's limit shrunk | Not tried |
| 14, 15 | **Not found** | The simulator has no followers | Not tried |
| 16 | 30 | A final block pays too low a fee | 151 |

That is 1, 2 and eleven of the other fourteen. The six marked \* are seen by checks that were written knowing the finding. Each states a
rule from the documents and no attack, but they show that such a bug would now be caught, and not that the next kind would.
Findings 2, 6, 12 and 13 share a layer of their fix with another. Their seeds pass with only the shared layers out.

The original `ahead.rs` of finding 1 was found after 6,177 seeds, twice in 15,000, by hand on 039a93f with the adversary of b31dca5.
That was not measured again, and fewer scenarios now have the slow jobs that it needs: a half, from two thirds.

Apart from `explore`, the random test of followers in `crates/replica/tests/sync` finds 14 at the 98th of its 100 seeds, with denials counted as
they once were. It has no forks and misses 15, which only its own test catches.

## What raised the count

| Change | What it gave |
|---|---|
| Taking out every layer of a fix | 6 and 8. The first attempt left in the fallback to bodies for 6, and the second saving of a snapshot for 8, so its misses said nothing |
| One seed in five has no liar and a bare quorum, which loses messages by kind (`mute`) and then its power or a disk | 5 and 8, and a new bug. These seeds take 25 ms |
| Checks of delay, of retained messages, of who announces, and of signing ahead | The six above |
| `mutate` may be deaf to what it withholds, and may answer a peer about that peer's slot | Not measured alone |
| The creeping clock is an honest validator's. It had mostly been a liar's | Nothing alone: 4 was missed in 800 such seeds, until clocks also crept further |

Answering peers, a second call and late answers did not find 4 either, in 2,100 seeds with a creeping clock. A bound on deliveries was not
scaled down for 10: with 16 stewards among 19 validators, all-to-all is the healthy figure.

The new checks raised three false alarms on the mended code, each a wrong bound. A witness whose clock is behind announces for its own slot. A slowed job
outlasts its fault. A block that skips a slot is rightly dropped if that slot's block is final (`--unscripted`, seed 31507 then). With those put right, seeds 300,000 to 315,999 broke no promise.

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

- **A snapshot that nobody saved** (a bare quorum, seed 3870 then). Peers that apply many blocks at once save only the last snapshot among them.
  A node that had begun an earlier one kept to it until its anchor moved on, the bodies were pruned, and the chain was waiting for that node. It now
  turns to the newest after two slots with no chunk. The test fails for 2 of its 60 seeds without that. Earlier runs seldom made many blocks final at once just before a newcomer was needed.
- **A second proposal after a clock's jump** (seed 1882, mended in 9161113). The record of each steward's first proposal follows the
  clock, and the block tree does not, so a clock that jumped back and returned let a second block in. The tree's invariant caught it.
- **Open: a bridged partition** (`explore --unscripted --first-seed 1002215 --seeds 1`), with no liar at all. Validator 2 of four reaches
  only validator 3, and nothing is final for 26 s though 0, 1 and 3 are connected. It seems that 3 follows 2 whenever 2 ranks best, and
  the other two are then short of a quorum. That scenario fails for 2 of 300 seeds, on 3d11e99 as well. It was later
  [mended in part](28-late-without-an-adversary.md#the-bridge-again).
- On 039a93f, seed 1002472 had a node call a valid block invalid with no stale job. Why is not known. That code has since been replaced.

**As a drill.** `mutate` ran on real processes three times (seeds 1 to 3): two liars among seven on `world`, with 20 transfers a second for a minute.
Every promise held and all transfers were paid. The runs missed 4, 0 and 3 of 15 slots, and two of them convicted both liars.

**Cost.** `explore` takes 97 ms of a core for a seed, on a busy machine. It took 90 ms before this second attempt, and 38 ms before `mutate` and the
checks that came with it. Hashing is an eighth of that, and the pool's invariants about a tenth.
