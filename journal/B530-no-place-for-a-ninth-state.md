# B530. Those who returned last found no peer that would keep their state

**Fixed.**

**How it showed.** In run 47 the slowest returners had their headers after 7.6 s, and a state only after 12.4 s. For the median that step took 1.9 s ([B190](B190-slow-returns-among-1200.md)).

**The cause.** A peer keeps a passing state for 16 s once somebody asks for it, but it had only eight places, and never freed one early. Eight blocks take under three seconds.
Whoever began later was served for one second, and then had to find a peer with a free place, or start again.

**The fix.** When all eight are taken, a state that nobody has asked for in a second gives its place up. The bound on memory is the same.

Forty validators were simulated on `world` and `shared` hosts, at 10,000 transfers a second. Thirteen on links of 40 Mbit/s returned 0.4 s apart, after 19 s or more.

| Seconds to the first vote, for seeds 1 to 3 | Median | The slowest |
|---|---|---|
| Before | 5.3, 5.0, 5.7 | 7.9, 7.1, 9.2 |
| After | 5.6, 5.0, 5.6 | **6.2, 5.8, 6.0** |

When they returned 0.9 s apart, the slowest took 7.0 s before and 5.9 s after.

**Not shown:** how much of run 47's tail this was. Among 300 real validators, whose 75 returners began close together, the last voted after 6.3 s without the fix.
Checking headers is slow too where five returners share four cores, and that has not changed.

**The cost.** Colluders could already take all eight places. Now they can also displace the state of an asker that leaves a peer alone for a second.

**Test.** `a_state_that_nobody_asks_for_any_more_gives_its_place_to_a_later_one`.
