# Room under attack, and a third that is slow

## At the peak

**The problem.** With a third running `sabotage` or `capture`, the p99 wait was 18 to 21 s at the peak, and 12 to 14 at light load. [Entry 55](55-timers.md) suspected room. Traces showed it: a colluder drags its round out
for three beats and dates its block by the last, which uses up the room of all three. Honest blocks were left with about 240 kB a second, for a load of 222.

All are five minutes at the peak, with 40 validators, on seeds that we tuned on. The trials are in c44c568, behind variables of the environment.

| Try | `sabotage`, p99 | `capture`, p99 | Healthy Mbit/s | Kept |
|---|---|---|---|---|
| Before, seeds 1 and 2 | 24.8, 13.2 | 15.0, 11.5 | 5.3 | |
| Leaders date back as far as there is room | 25.5, 14.8 | | | No |
| **A block may not be dated after its round's start** | **17.5, 11.5** | **15.5, 10.8** | 5.3 | Yes |
| Before, with the core's time charged, seed 1 | 28.9 | 15.9 | 5.3 | |
| Blocks of at most 600 kB | 34.6 | 20.7 | | No |
| A code of rate one third, voters who relay what they rebuild, and timers without the fetch | 11.5 | 12.5 | 7.8, and 8.2 with a third down | No |

**The code of rate one third was the best here, and we did not take it.** Among 40, any 14 voters hold a third of the shards. Among 1,200 they do not. A body of 300 kB has about 780 shards, so the colluders pick voters
who relay none, and those then have under half of what it takes. The timers would have to keep the fetch, and we cannot simulate that size at the peak. Meanwhile every healthy second would pay half as many shards again, where real hosts are already at
their target's edge. A layout that depends on the number of validators would mend the first objection. It is the next thing to try.

**The rule on dates** has two exceptions, and each was found by a failure. It does not hold after a skip, or a voter whose clock is a second behind could lose round after round. And it does not hold in a stall:
quick voters refused the block of a slow leader, who had entered late, and the skip then waited for the slow voters' timers. An audit found that, as gaps of over 20 s with nobody faulty. With a tenth of the clocks a second off, the rule cost 0.4 s at the p99.

A leader now dates back to the slot before only when more is waiting than its own beat has room for. At light load on links of 1.9 s, a block is final 11.0 s after its beat at the median, for 13.1, and 12.3 s at most.

### Wrong guesses

- Our first figures for the rule were 12.0 and 10.9 s. The adversary had not learnt of it, so all its blocks were refused. That is also the floor: no rule about room gets under 12 s with these timers.
- That a leader who entered by a skip could date freely. Colluders complete both certificates, and its voters enter by the other one. A test of `capture` caught it.
- Entry 55 says that the load needs three quarters of a slot. It needs 44%.

## A third that is honest and slow

**The problem.** Beside a Byzantine third, waits were of up to 445 s. After a skip on slow links a leader cut a block of 512 bytes and did not wait, to save two hops of promise 5. Colluders put a skip before nearly every honest round,
and a hidden certificate into it. Only the second of two honest rounds in a row paid anybody.

| An hour, seeds 1 and 2: the longest wait, in seconds | `sabotage` | `snare` | `capture` |
|---|---|---|---|
| Before | 345, 312 | 341, 234 | 188, 177 |
| The full wait for 16 rounds after a certificate has come late | 212, 281 | 325, 259 | 208, 180 |
| And a full block from ten strikes on | 186, 159 | 326, 259 | 266, 137 |
| **And a full block for those same 16 rounds** | **97, 131** | **326, 99** | **266, 184** |
| And always a full block, with 32 rounds | 99, 134 | 198, 99 | 266, 148 |

The last loses recoveries among crashes: 4 late of 100, for 1. The one that we took changed none of 480.

**A second attempt within five slots** we looked for on paper, and did not find. A Byzantine round there ends only by the slow validators' timers, after 17 s. They could join a skip that over a third have voted for, but then the
colluders and *one* impatient honest validator end any round. Voters could hold a round once they have voted for its block, but a leader who shows it to one of them then has the long timer back. With both, and a code of rate one third, we
reckon half of those runs late, for three quarters. It takes a new kind of certificate, and was not built.
