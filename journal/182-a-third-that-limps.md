# 182. A third that limps

2027-01-08. All figures are simulated, once each with seed 1: 13 of 40 validators on `world` and `shared` hosts, for 24 s. The target for the p99 wait is 2 s.

| In `scenarios/rounds`, at 1aeeb25c with [entry 180](180-returning-by-balances.md) | p50 / p99 at 3,000 a second | At 10,000 |
|---|---|---|
| `third-lossy`: a tenth of their datagrams are lost | 0.8 / 1.3 s | 1.0 / 1.9 s |
| `third-stalling`: for 0.8 s in every 4 | 0.9 / 1.9 | 1.1 / **2.2** |
| `third-upgraded`: restarted one by one | 0.8 / 1.9 | 1.2 / **2.5** |
| `third-remote`: 300 to 400 ms more each way | 2.1 / **5.1** | 2.5 / **5.9** |

In the middle two, the slowest transfers waited 1.3 s for a cut, which fits a leader that stops after it has said that it is ready.

In the last, a remote leader's word that it is ready comes in time, so it gets no deputy. Its round then takes 1.1 s, and about a third of those are skipped. Three in a row left 3.6 s without a block.

## A remote leader declines: tried, and taken out

The rule is in 14c9a918.

It has just timed everyone's answers for L15, so it can tell. The question is what to compare that time with.

| It declines if | Verdict |
|---|---|
| A quorum takes twice what the hubs claim | No. Two liars who claim 0 would have every honest leader decline on links that are all slow |
| A quorum takes twice as long as the chain's own keep votes | No. Colluders who vote promptly and answer no ping would do the same, beside a slow third |
| The nearest third does, and over 600 ms | Built. I argued that a quick quorum holds a third who are honest and near each other, and that was wrong |

It took its word back by an answer that nobody had asked for, and declined only while the chain was steady.

| 340 ms more each way, at 3,000 a second, on one later commit | Without | With |
|---|---|---|
| p50 / p99 over all 24 s | 1.9 / 4.8 s | 1.4 / 4.2 s |
| The p99 of each two seconds, from 4 s after the links slowed | 2.7 to 5.8 s | **2.0 to 2.5 s** |

Even so it missed the target. The first seconds have leaders who were ready before their links slowed. After those, a wallet at a remote validator pays that link twice.

**At 10,000 a second** on that commit the median fell from 2.3 to 1.5 s. But with the rule and without it, the busiest wallet was at a remote validator, waited over 13 s, and had transfers that the checker took for lost. A ration on forwarding caused that, and is gone. Without it or this rule, the p99 there was 6.5 s.

**An independent attack broke it.** Validators that are near a collector need not be near each other. With honest links of 320 ms, four censors of 16 with links of 50 ms became the hubs, and so every honest leader declined.
The censors led 382 of 420 blocks, for 117 of 397, and the p99 wait was 34 s for 3.5. Not tried: declining only every other turn. So **a remote third still gives the waits of the first table.**

What stays is that a validator declines for four rounds after it was unable to lead ([B325](B325-a-returning-leader-and-its-deputy.md)).

**A mistake in that.** At first a validator declined whenever a poll found it unable to lead. So everyone did after each handover, which the tests of epochs caught. Now it takes a round that ends meanwhile.
