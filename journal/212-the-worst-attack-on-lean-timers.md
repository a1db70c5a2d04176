# 212. The worst attack on lean timers

**Problem.** With the shorter deadline on quick links, `sabotage` seemed to cost half as much. Part of that was the adversary's fault. It sent each header at the deadline, which used to buy time for the body.
Under lean timers it buys none in a round that follows a justified one, so the block came too late for its votes, and there was no certificate to hide. Someone who had written none of the new rules then attacked them.

## The worst attack known

A colluding leader makes a block of 1 MB when its round begins, and sends the body only to the fewest honest validators that make a quorum with the colluders. The header follows 150 ms before each one's deadline.
So they are executing it when the timer would run out, which stops the timer. They vote, and the round is skipped. Colluding collectors name their allies as its voters.
The certificate is shown to the next honest leader just before it proposes, and a third of all validators must then fetch and execute the block before anyone votes. That is now `sabotage`.

Among 40 on `world`, with shared hosts and 3,000 a second for 60 s, three seeds give a simulated wait of 3.4 to 4.0 s at the median, 10.0 to 12.7 s at the 99th percentile and 16.8 s at most. All were paid, and none of 158 honest blocks was lost.
Among 16 real processes at 1,000 a second it is 2.5, 6.0 and 7.2 s, and the traces show the certificates being hidden and shown. A run's tail is the longest run of bad leaders that it drew.

**It is far worse if one honest validator is far away.** A skip needs every honest vote, so a bad round lasts as long as the longest honest deadline, and a hop of over 200 ms ends lean timers.
With 150 ms added to one validator, a bad leader costs 7.1 s for 3.8, of which 1.4 s is what honest rounds lose too. That part of [B187](B187-saboteurs-among-1200.md) is open.

**Among 1,200 on strained hosts it broke promise 5.** The median wait was 57 s, 78,138 of 360,000 transfers were unanswered, and nothing was final for 22 s.
The blocks' sizes show that hops were over 500 ms there, so the small runs say nothing of that. A bad leader's header came after 4 to 7 s, and five honest blocks in a row held four transfers each.
On slow links a block after a skip is small until its leader is wary (L3), and a leader that builds on the late certificate makes nobody wary.
The simulator shows the same small blocks among 16, if `snare` has these tactics, honest links take 500 ms and the colluders' 50. The wait is then 11 s at the median, and 32 s at the 99th percentile.

## The search

The figure is the mean time from one honest block's cut until the next honest block is reported, by the bad leaders between them. With none it is 1.4 to 1.5 s.
All runs have 13 colluders of 40, shared hosts, 20 transfers a second and the same leaders, for 60 or 100 s. A mean for one bad leader has 13 to 25 cases, and one for two has only 3 to 5.

| Tactics | One, in s | Two |
|---|---|---|
| The old `sabotage` | 3.1 | 5.3 |
| 2 MB, prepared | 4.4 | 6.2 |
| The same, with the certificate shown before the skip | 4.4 | 5.8 |
| The same, shown to lock a few voters | 4.0 | 5.5 |
| 2 MB, prepared, with false voters | **4.9** | 6.3 |
| The same, dated ahead | 4.8 | 6.3 |
| The same, with prompt pongs and rushed certificates | 4.0 | 5.8 |
| 1 MB, prepared, with false voters | 3.9 | 5.6 |
| 2 MB with false voters, once [B421](B421-the-last-collector-was-believed.md) was fixed | 4.6 | 5.8 |
| **Now**, when voters on quick links refuse over 1 MB: `sabotage` | **3.8** | **5.3** |
| The same, with the certificate shown before the skip | 3.9 | 5.4 |
| The same, with `lull` and `flaunt` | 3.8 | 5.0 |
| `sabotage`, and one honest validator 150 ms further away | 7.1 | 8.6 |

Showing the certificate before the skip costs the same, within what so few cases can tell. In none of these runs was an honest leader's block lost.

## What was found

| Rule | Attack | Now |
|---|---|---|
| Lean timers | A block of 2 MB takes twice as long to fetch and execute as any honest one. The honest round after it got up to 13 of the 14 skip votes that lose it | It is skipped at once |
| The rest after an empty block | After a skip an empty block may be dated 500 ms ahead, and the next colluder's deadline was then 2.5 s for 1.3. It takes three bad leaders running. Found by reading, and two such runs showed no gain | No rest while finality lags |
| Naming a withheld block's voters | [B421](B421-the-last-collector-was-believed.md) | Fixed |
| Parts | [B420](B420-abandoned-parts-counted-as-slowness.md) | Fixed |
| A remote leader declines ([182](182-a-third-that-limps.md)) | Honest links take 320 ms, and four of 16 censor, with links of 50 or 150 ms to everyone. As hubs they make the chain look quick, so every honest leader takes itself for remote. They led 91% of the blocks, and the p99 wait was 34 or 49 s. Without the rule the first gives 29% and 3.5 s | The rule is gone |
| Numbered datagrams of transfers | An empty one whose number jumps by 1,024 costs the leader as many insertions in a set. Two leaders' requests make a busy node echo for two slots | Both are bounded. Neither was measured |

## What failed

- **Forged justify votes,** to make a collector name colluders as voters. With them a bad leader cost 3.4 s for 4.4. It was not traced, and the tactic was dropped.
- **A wrong state by parts or balances.** Work on parts is kept only if the body's bytes begin with them, and balances are checked against the root. `mutate` now sends both, cut wrongly, reordered or given up, and false voters too.
  In 400 fresh scenarios from seed 700000 no promise of safety broke. Seed 700387 fails the check that an honest block is valid within a second: its leader resumed 0.3 s before its turn, and its deputy proposed too ([B325](B325-a-returning-leader-and-its-deputy.md)).
- **Long or lossy links under `sabotage`.** Among 16, no honest round was lost with every link at 170 ms, or with 3% loss on `world`.
- **Nobody Byzantine.** Among 16 at 1,000 a second, no proposed block was lost. The p99 wait, in seconds:

| Every link | Dead | 1aeeb25c | Now |
|---|---|---|---|
| 150 to 170 ms | 5 | 3.1 | 3.2 |
| 178 ms | 5 | 3.4 | 3.3 |
| 250 ms | 5 | 5.8 | 4.2 |
| 150 to 170 ms, 5% loss | 5 | 3.4 | 3.3 |
| 170 to 180 ms, 5% loss | 0 | 3.3 | 2.7 |
| 170 ms, eight clocks 450 ms ahead or behind | 5 | 4.3 | 4.4 |

`snare` does not draw the new tactics by itself, since that would change what the seeds that once failed now test. A scenario names them.
