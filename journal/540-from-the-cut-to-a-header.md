# 540. From the cut to a header

## The problem

[Among 1,200](405-lean-lanes-among-1200.md) at 30,000 a second, the header left its leader 77 ms after the cut, and the median validator had a valid block after 222. The aim was under 3 µs a transfer from the cut to a signed header.

Those blocks had 13,480 transfers, so that was 5.7 µs each. But the workers *ran* for only 1.5 µs a transfer. The rest was waiting for a core, and the sync of the signing record.

## The limit

Figures here are from a shared Xeon, on which a compression in sixteen lanes takes 21 ns at best. A transfer needs 23, as [entry 480](480-a-block-from-batches.md) counts, which is 0.5 µs, and the signed formats fix that.
One thread takes 1.8 µs with cold caches: 0.33 to execute, 1.29 to hash, and 0.17 to name the body. In a node's profile SHA-256 is two fifths of it, and no other function has a tenth.
So there was little to take out, and the work was spread over threads instead.

## Each change by itself

Five real validators on `world` shared four cores with their clients, at 20,000 a second for 12 s, in blocks of 5,500. The rows of each group ran in turn, and every promise held. Cells are ms in the median block, or of the median transfer.

| | The outline leaves | The header leaves | Valid at half | The wait |
|---|---|---|---|---|
| 5990b580 | 5, 4, 6 | 23, 21, 26 | 77, 78, 80 | 790, 790, 801 |
| The leader's worker goes straight on to hashing | 6, 6, 7 | 24, 23, 22 | 91, 81, 84 | 797, 795, 801 |
| That, with helper threads | 9, 7, 6 | 21, 18, 19 | 88, 82, 82 | 824, 804, 809 |
| *In quieter minutes:* one thread | 4, 4, 4 | 18, 20, 20 | 69, 77, 80 | 768, 781, 775 |
| **The leader has helpers from 100 kB on** | 4, 5, 4 | **14, 14, 15** | 71, 70, 72 | 768, 778, 774 |
| The voters too | 4, 4, 4 | 15, 14, 14 | 74, 66, 65 | 782, 777, 770 |

With helpers, the state is hashed beside the transfers' tree and the body's name. That is **2.6 µs a transfer, the sync included, for 3.5.** The wait does not show it.
Voters keep one thread up to 1 MB. Helpers took a sixth off their job, but no vote came clearly sooner, and on a shared host they all want the cores at once.

**Among 1,200 the aim is missed.** One run of 5f0464aa, which has the third row's changes and others, sent the header after 42 ms for 11,000 transfers, or 3.8 µs each. The hosts were not those of entry 405.

## What failed

- **Going straight on** (fe9cb280) was to save two wake-ups and keep the caches warm. The header left no sooner, and the outline later. Probably the woken core thread was put behind the worker that woke it.
- **Priorities.** Since workers mostly wait, we expected the most from these. They were set from outside, among five on `lan`, who all execute at once. Making checkers `SCHED_IDLE` bounds what holding them back could gain.

  | ms | A second's jobs of making blocks | Valid at the last | Final at half |
  |---|---|---|---|
  | As it is | 65, 68, 66 | 34, 35, 33 | 51, 54, 51 |
  | Workers at nice 0, checkers at 8 and `SCHED_BATCH` | 63, 66, 64 | 38, 39, 37 | 58, 60, 56 |
  | Checkers `SCHED_IDLE` | 53, 53, 57 | 44, 39, 42 | 58, 53, 57 |

  The job is quicker, but begins later, since it waits for the last checks. Slices of 0.5 ms for the threads that vote and send changed nothing in one run.

## Not built

- **Executing before the cut.** A leader could hash the state after the batches that it holds, and at the cut only the accounts that differ. But voters begin at the outline and take as long, so the round would gain only the leader's sync.
  Voters would have to guess the cut too. By counting, that costs half as much hashing again, on hosts that are short of just that.
- **Writing the body sooner.** It is synced when it is valid, over 100 ms before its certificate comes. The 5 to 13 ms from justified to kept are the certificate's own sync.

## The pool's upkeep

A final block made the thread that votes go five times through all its transfers, though among 1,200 a pool holds about five of them.
Now the disk's thread sorts the ids and sums up senders and fees, after the block's sync. A pool with under a quarter as many transfers as the block looks for its own in that, and keeps blocks' sums apart until merging them is the cheaper.

| µs a transfer, for 20 of 6,000, in turn | Before | Now |
|---|---|---|
| On the thread that votes | 0.098, 0.096, 0.103 | 0.007, 0.007, 0.008 |
| Elsewhere | 0.025, 0.025, 0.026 | 0.048, 0.052, 0.054 |

Among 1,200 the step that does it took 6 ms a second for 17, on other hosts. A property test runs one pool through blocks with and without 400 strangers' transfers, and demands the same answers.

**A node's own clients' transfers are still admitted, released and settled on that thread.** At 4,000 a second that is about 40 ms a second. To move the pool, the API would need a new order between admissions and final blocks.

## What stands in the way

In that run among 1,200, a voter's job took 53 ms at the median for about 20 of processor time. Five validators begin it together on four cores, of which other work takes two.
The header reached the median voter 100 ms after it was signed, and the skeleton's 54. It queues behind 1,200 outlines, on a sending thread that waits three times as long as it runs. So the header and the job are about equally late, and to shorten one gains little.
