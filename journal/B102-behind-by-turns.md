# B102. Colluders kept the honest behind by turns, and the chain stood for good

**How it showed.** In the simulator, with just under a third of 7, 16 or 40 validators colluding, nothing became final after a partition had healed. Twenty rounds were skipped in each second.
That held in 12 runs of 12 with honest links of 1 or 1.9 s, in 3 of 6 with 400 ms, and in none of 6 with 200 ms. The colluders' links took 5 ms. An independent attack on [the entry vote](85-the-entry-vote.md) found it.

**Cause.** A validator that has passed over eight rounds votes to skip the next eight (L9), and nothing bounded how often. The colluders make each skip certificate, and show it only to a few who are that far behind.
So each honest validator votes to skip eight rounds of every nine, and every round has its quorum before its leader hears of it. What the honest tell each other is stale when it arrives.
It needs one start, in which the honest are put a few rounds apart. Here that was a partition of five minutes during which the colluders reached everyone.

**Fix.** With no new final block, a validator counts as behind only once in two slots. By then all have heard of the highest round, and those who signed its certificate are not behind. None of the 18 runs at 400 ms or more is late now.

**Cost.** One that falls behind twice within two slots of a stall waits for the rest of them before it votes for a run.

**Test.** `colluders_cannot_keep_the_honest_behind_by_turns`, in `lab/tests/halts.rs`, with the lab's new behaviour `stampede`. Without the pause each of its four runs stands to the end. It was not tried on real nodes.

**Attacked.** An independent tester read the fix, and tried its cost on seven real validators, with no colluders. While finalize votes were dropped, pairs were cut off by turns, and two others were then killed.
In 5 runs nothing was final for 3.8 s at most. The colluders' attack itself was not run.

**Found by** an independent attack on the entry vote.
