# B79. A quick reboot on slow links

**How it showed.** On links of 1.999 s, a validator that the chain needs came back with no mirror before the others had stalled. In [Timed](../spec/checks/Timed.tla), finality then took more than five slots in 20 of 24 plans,
and at most 23.1 s. On real nodes with links of 1.9 s, `slow_restarts_rebooted` was late in 7 of 14 reboots at 214fc2b1, and in one of 14 at f7ea6e4, by up to 16 s.

**Cause.** The first answers say "moving", so it resumed only after three or four hops. It then sat out nine rounds, which took two skip certificates, and the next block took four hops more. Five slots hold ten hops.

**Fixed in part.** With [the entry vote](85-the-entry-vote.md) it sits out one round, and that round ends sooner. Those 24 plans are in time, and so is a power cut of all.

**Left.** One plan that CI runs takes 20.8 s, and two more that were tried by hand take 20.2 and 22.1 s. In the first, the next leader waits a hop for a block that it voted for too late. In the others, a skip certificate
puts off the stall, and so the starter is told of it only after 10 s. `cargo xtask spec B79` must find the first, and the other checks give just that plan a sixth slot.
In the simulator 4 of 200 runs with several restarts were late, by up to 0.7 s, and on real nodes one reboot of 14 took 20.7 s, at f02bbb2. Most were like the first plan.

**Tried.** No justify vote in a hurry after one's own skip vote mends the first plan. But it made 8 of 200 simulated recoveries late, for 2. A resumer that does not vote to skip a round that it has voted in made 1 of 300 late, for none.

**On real nodes,** [run 7](109-the-promises-run-by-run.md#run-7-traced) had 3 of 14 such reboots late, with up to 22.0 s. In one of them the ten rounds after the resumption were skipped in two steps, which took 8.3 s.

**Found by** the model `Timed`.

**Less often now.** In a hurry, a validator names its head without waiting for the stall ([entry 385](385-hops-that-were-wasted.md)). The plan that CI runs is still late.
