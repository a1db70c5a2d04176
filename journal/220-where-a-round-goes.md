# 220. Where a round and a validator's time go

2027-01-09.

**The problem.** With [bodies in parts](170-a-body-in-parts.md), a validator among 1,200 took 12% more processor time, and a leader took twice as long from its cut to its header.
This entry splits the records of [run 44](165-among-1200-with-parts.md), at 10,000 a second. **No change came of it, and no gain is shown.**

## A round

These are differences between medians, in ms, so they describe no single round.

| Leg | Healthy | Frankfurt is down |
|---|---|---|
| From the cut until the last part is coded | 18 | 24 |
| To enough shards, and the header | 168 | 207 |
| Rebuilding and executing the last part | 53 | 54 |
| The votes and their certificate | 139 | 210 |
| To the next cut | 35 | 55 |
| **A round** | **413** | **550** |

- **The two legs that cross the network take three quarters of a round,** and 110 of the 137 ms that Frankfurt's failure adds. If the other three took no time, rounds would take 307 and 417 ms. Those two legs include waits for cores too.
- **The header holds up some rounds.** It was signed 59 ms after the cut, of which the job that names the body and hashes the state took 27. In 6 of the 20 rounds from 57 to 76, a quorum had its shards no more than 5 ms after the header.

## A validator, while all are up

| Threads | Processor time, ms a second | Waiting for a core |
|---|---|---|
| Workers | 103 | 196 |
| The core | 68 | 122 |
| Receiving 1,270 datagrams | 25 | 116 |
| Sending 1,290 | 25 | 83 |
| The greeter | 7 | 10 |
| The API | 6 | 94 |
| All, with the rest | 258 | |

A datagram costs about 19 µs each way, and nine in ten are shards. Hosts were 45% busy, yet each of these threads waited longer than it ran.

By `perf` on one drill of 16 at the same rate, no one function is large in the workers. SHA-256 takes 15%, copying memory 9%, and the erasure code's fixed cost for each decoding 4%.
That drill waited 604 / 889 ms at p50 / p99, and a header was signed 12 ms after its cut.

## Options

| Option | What is known |
|---|---|
| A leader gives its own parts to a worker, as voters do, and at the cut replays only the rest on that state | Written, and not kept for want of a measurement. A unit test gave the voters' roots. It could save under 27 ms in a third of rounds, but adds work where transfers already wait |
| The greeter copies its 1,200 entries only when they change, and not ten times a second | Written, not measured and not kept. It could save under 3% of processor time |
| Read dense datagrams every 2 ms, for 0.75 | Not built. It trades wake-ups for delay on each hop |

The one pair of drills for the first option ran at a load of about 30 for each core, and so decides nothing. In it the change did worse: a median wait of 12.1 s for 5.4, and a third of the transfers expired.
Try it on starved hosts before keeping it.

## Our wrong guesses

- We suspected that blst starts threads to verify. It is built with `no-threads`.
- We suspected that certificates are verified twice. Only a header's copy of its parent's is, if it differs from the one that is held.
