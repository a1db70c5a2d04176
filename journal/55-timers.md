# Timers that a third cannot turn

**The problem.** The prototype's skeleton held under attack, and its timers did not. They doubled, and went by the time from a vote to its certificate, which
a leader can stretch. A third could stop finality for an hour. Too long, and each bad leader costs that much. Too short, and colluders help to skip every honest one.

**The decision.** A round has one deadline, a sum of hops and of time for bodies. The hop is the larger of a measured one and one by strikes, and all three have caps.
[docs/liveness.md](../docs/protocol/liveness.md#what-a-third-can-do-to-the-timers) says how far a third can push each.

- **The sample is common, and drawn by the beat.** With a private sample each, some of 800 honest validators would always have a bad one, and a skip may need them all.
- **Repeats go to the beat's sample too.** The prototype repeated to a fixed 16 for each round, so one bad draw was a halt for good.
- **A timely call voids the skip votes that a collector holds.** They may date from a partition and be one short of a quorum.
- **Justify votes are not counted once the round is over.** Counting them locked a few voters late, and spoilt the next block.

## What was tried

All in the simulator with 40 validators, on the seeds that we tuned on. "Late" is over five slots in the recovery table's rows with crashes.

| Try | Result | Kept |
|---|---|---|
| The first version | 3.75% late | |
| One who was far behind votes to skip a whole run; a call voids old votes; the leader's wait goes by strikes until a certificate comes late | 1.75%, then 0.5% | Yes |
| Delay a lock while in doubt about the round | 1.2%, from 0.5% | No |
| Do not repeat the vote for a run | No gain | No |
| Four free strikes, for eight | `sabotage` at light load: p99 31.9 s, for 16.5. Each strike lengthens every later bad round, so a cluster costs its square | No |
| Four hops for a round, for five | Better under attack, but healthy rounds then began to probe | No |
| Strikes of 150 or 300 ms, for 75 | No gain on slow links | No |
| The full wait for the leader from four strikes on | `swap` became late | No |
| An overdue round counts six strikes | Every Byzantine row of the tests recovers. One had needed over 150 s | Yes |
| Skip at once a block that one's lock bars | With nobody faulty and a third slow: 1 late of 400, from 14 | Yes |

The last was found only on fresh seeds, and in a row that we had stopped looking at because it had no faults. The quick validators were one vote short of a skip,
and the slow ones, who could never vote for the block, waited nine hops of 2 s to say so.

## Wrong guesses

- That fetching could be rewritten beside the rules. Its third round trip took `swap` on 1.9 s links from 2 late of 200 to 45, until it learned to ask ahead.
- That our own adversary was good. Its full bodies came too late to count, and for a while we believed a p99 of 10 to 12 s at the peak. It is 18 to 21 s.
- That only timers were timers. [Both attacks of the audit](59-auditing-the-rounds.md) used a delay that was not in `timing.rs`.

## Left

With a third Byzantine and another third slow, recovery takes 40 s at the median. Two ideas were not built: strikes that grow with the time since the last final block, and
joining a skip that over a third have voted for. Under `capture` and `sabotage` at the peak the wait is 18 to 21 s, against a target of 12. We suspect room, and not timers:
the load needs three quarters of each slot, and colluders fill their blocks with their own transfers. That was not shown.
