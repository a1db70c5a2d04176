# 406. Slow leaders decline, among 1,200

2027-01-10.

## The question

In [405](405-lean-lanes-among-1200.md) slow leaders and slow hosts set the p99 at 30,000 a second. A validator now knows when it is slow, hands its duties on, and declines its turns.
What does declining gain by itself on hosts that other tenants share, and what does a lying third cost on the present rules? The simulator's slow machines hardly hold a leader up, so only 240 real hosts can say.

## The rule

A validator that is [slow](545-a-validator-that-knows-it-is-slow.md) declines a turn that is four to seven rounds away, and the next leader stands in (L14).

| Choice | Why |
|---|---|
| It tells everyone unasked, and one that has declined is no longer pinged | The first try, in 405, only withheld its word that it was ready. So 1,199 validators pinged the slowest hosts in each of seven rounds. That may be why it lost at 30,000 |
| Slowness is measured by its own clock | "The certificate came before my vote" needs no threshold, and I wrote it first. But a bad leader can make half of the honest late at will, and every turn that they decline may go to a colluder. Among four it also marks nearly everyone |
| Not when four of the next eight turns are declined | If all eight are, nobody stands in |
| Only four to seven rounds ahead | With up to eleven, many decided at once, each before it heard of the others. Seven in a row then declined, and the simulator's p99 rose from 0.83 to 1.25 s |

**Far validators do not decline.** I let a validator do so if a quorum answers it 60 ms later than it answers the hubs (f2040e63). Among 60 simulated, on one seed, that took the p50 / p99 from 602 / 828 to 560 / 792 ms.
But over a third of the turns are then declined for good, which would give a lying third about half of the rounds. Four percent is not worth that.

The simulator could not judge the rule itself. At 1,000 a second with six of 60 ten times slower, the p99 was 1,003 ms without the first version and 1,054 with it.

## The runs

Each is one drill, on one set of hosts, with an MTU of 1,500. The median host lost 2 to 4% of its time to other tenants, a tenth over 12 to 21%, and the worst 37 to 61%. Waits are p50 / p99 in ms, and the peak lasts 48 s, of which the last 40 count.

| Transfers a second | 10,000 | 30,000 | Rounds lost at the peak | Between cuts, at the peak |
|---|---|---|---|---|
| Slow validators lead ([table](runs/reports/76-slow-leaders-lead.md)) | 765 / 1,308 | 1,255 / 14,901 | 6 of 90 | 358 / 2,250 |
| They decline ([table](runs/reports/75-slow-leaders-decline.md)) | 756 / 1,083 | 1,059 / 2,259 | 0 of 106, and deputies led 13 | 369 / 502 |
| The skeleton | 714 / 959 | 758 / 1,055 | | 261 |

**These waits cannot be compared with 405's.** There the lab's clients never left a node that the scenario did not name. Here they fail over as the real ones do.
Both drills broke `Recovery`, since 3 and 11 of the slowest validators were still behind at the end. Every transfer of the second row had its receipt.

With declining, 99% of the slowest hundredth entered at hosts that lost over 30% of their time, where the lab's clients starve too. At all other hosts the p99 was 1.5 to 1.7 s.

**The first row is a finding of its own: one lost round at the peak was never made up.** Clients sent 2.1 million copies of 1.2 million transfers, and blocks carried 3,000 to 13,000 while a backlog waited.

## A lying third

`sabotage` with 399 colluders, at 10,000 a second for 70 s, [collapsed](runs/reports/77-sabotage-at-ten-thousand.md). The chain paid 3,157 a second, and two thirds of the transfers had no receipt when the drill ended. No promise of safety broke.

- **Too few blocks.** Of 46 rounds, 25 were skipped and four dragged. That left 17 honest blocks in 85 s, and at 2 MB each they could carry only 5,400 a second.
- **Honest rounds are probably lost too,** since only about 15 of the 46 should have had bad leaders. With every honest vote needed, a block was justified 0.9 s after its cut at the median, and the deadline is 1.3 s after the round begins.
- **The clients made it worse,** with eleven copies of each transfer.

So with a new leader in each round the target is out of reach on these hosts, whatever is saved elsewhere.
