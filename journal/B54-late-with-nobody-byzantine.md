# B54. With nobody Byzantine, a few recoveries on slow links are late

**How it shows.** Among 40 simulated validators with links of 1.9 s, nothing is final for over five slots after the network has settled. At 1f00fe2 that was 0.3% of recoveries.
In the six worst rows of the table it was 35 of 3,000, and on other seeds 22 of 1,800. The longest took 43 s.

| Cause | Runs of those 35 | Longest | What happens |
|---|---|---|---|
| Both ways | 8 | 37.1 s | One collector completes the skip, and another the justify certificate. A few lock, the next leader builds on the old head, and its round is waited out |
| Bounce | 10 | 32.7 s | The same, round after round, with nobody faulty |
| Waited out | 8 | 23.8 s | Those who catch up in small steps have not pinged the dead leader, so the skip waits for their timers |
| Hops | 9 | 23.3 s | Two skips and a block take over ten hops, since each certificate takes two |

**Tried, at 1f00fe2.** Trial rules sent every vote to everyone once nothing had been final for 2 s, shortened rounds on slow links, and gave up a lost round at once. None of 1,800 fresh runs was late.
But a Byzantine third sets that trigger off cheaply, and among 1,200 each such vote is 1.44 million deliveries. A stricter trigger left 7 of 1,800 late, and still broke the bound on deliveries: 3.3 million in a slot on slow links.
With 600 real processes it recovered in 17.3 s, for 12.6 s without, in one run each. So the rules were not kept.

**Test.** `known_b54_a_few_recoveries_are_late_with_nobody_byzantine`, in `lab/tests/lateness.rs`, runs twelve seeds that were late at 1f00fe2. Any change of timing draws them anew, so it prints each and passes either way.
Nine were late when it was written. `scenarios/recovery` has seven of the twelve.
