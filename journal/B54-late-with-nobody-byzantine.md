# B54. With nobody Byzantine, a few recoveries on slow links are late

**How it shows.** Among 40 simulated validators with links of 1.9 s, nothing is final for over five slots after the network has settled. At 1f00fe2 that was 0.3% of recoveries.
In the six worst rows of the table it was 35 of 3,000, and on other seeds 22 of 1,800. The longest took 43 s.

| Cause | Runs of those 35 | Longest | What happens |
|---|---|---|---|
| Both ways | 8 | 37.1 s | One collector completes the skip, and another the justify certificate. A few lock, the next leader builds on the old head, and its round is waited out |
| Bounce | 10 | 32.7 s | The same, round after round, with nobody faulty |
| Waited out | 8 | 23.8 s | Those who catch up in small steps have not pinged the dead leader, so the skip waits for their timers |
| Hops | 9 | 23.3 s | Two skips and a block take over ten hops, since each certificate takes two |

**Fixed in part.** On very slow links votes go to everyone, in [a hurry](84-the-keep-vote.md). A leader waits a hop if it has seen a third vote for a skipped block, and a round whose block passes over the head is not waited out.
On the same 3,600 fresh seeds, 9 runs are late, by up to 3.9 s, where 23 were, by up to 22.9 s. None of the twelve seeds that showed the four causes is late.

**Mended further.** Those nine were validators that caught up in small steps, and so did not count as having been behind. [The entry vote's page](85-the-entry-vote.md) lists that mend and three more, and has the figures.

**Left.** Each late run that was traced has a third that catches up just as links turn slow, and then one of two things. A skip vote that was cast early went only to collectors, so the others get the certificate a hop later, and the entry votes take another.
Or quick validators beside a slow third skip an honest round before their timers have grown. Sending open votes again to each who begins to hurry changed nothing.

**Tests.** `known_b54_a_few_recoveries_are_late_with_nobody_byzantine`, in `lab/tests/lateness.rs`, wants one of five seeds to be late.
`recoveries_that_were_late_by_four_causes_are_in_time` has the twelve, and `scenarios/recovery` has seven of those. `a_third_that_catches_up_step_by_step_is_in_time` has five more.

**At 863e05a,** 3 of 8,000 fresh recoveries from seed 1,720,000 were late, with 20.6 s at most. A further batch was stopped early, and had at least two more, with up to 22.9 s.

**Found by** the audit of recoveries, at 1f00fe2.

**After [entry 385](385-hops-that-were-wasted.md),** 9 of 8,000 fresh recoveries among 16 were late, from seed 3,860,000, and the longest took 30.2 s. All nine follow `chaos` on slow links. In those four rows c6322c46 had 7 of 1,000 on the same seeds, so **the rate is no better.**
Three were traced, and were "both ways" or "bounce". The five seeds of the old expected failure are now in time, and `known_b54` has new ones.
