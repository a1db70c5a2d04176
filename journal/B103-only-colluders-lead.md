# B103. After a power cut of all, only colluders led the next nine rounds

**How it showed.** In the simulator 5 of 16 validators collude, and the other 11 lose power. On `world` 1 recovery of 40 was late, with 25.6 s. On links of 500 ms 25 of 40 were, and took up to 59 s, against 4 at fa403f5.
Only the first builds of [the entry vote](85-the-entry-vote.md) had this. An independent attack found it.

**Cause.** A validator with no mirror declines nine rounds (L12), and a colluder need not. So the honest leaders' rounds were skipped at once, and each colluder's was waited out. The skip-out had passed over all nine.

**Fix.** A resumer takes every leader for absent in the rounds that it may not lead itself. If a quorum has rebooted, that ends them all. These are 24 seeds each, with no load:

| | fa403f5 | Before the fix | With it |
|---|---|---|---|
| `stall` on `world`, the median | 1.9 s | 6.5 s | 1.9 s |
| `sabotage` on links of 500 ms, late | 3 | 13 | 5 |
| The same, with only 6 of the 11 rebooted | 3 | 10 | 2 |

Those that are still late are counted under B61.

**Cost.** If over a third and under a quorum have rebooted, colluders can once add their votes only for the honest leaders among the nine, as in [B82](B82-a-plea-to-half.md). No tactic of the lab picks so.

**Test.** `after_a_power_cut_of_all_the_colluders_rounds_are_not_waited_out`, in `lab/tests/lateness.rs`. It fails without the fix. It was not tried on real nodes.

**Attacked.** An independent tester rebooted three to all of seven real validators 40 times, often again within seconds, with up to two down and on links of up to 1.9 s. None colluded.
One recovery was late, with 20.9 s, after three of six had rebooted on links of 1.9 s. It was not traced. The other checks of the record held.

**Found by** an independent attack on the entry vote.
