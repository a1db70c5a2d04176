# B83. On slow links, a restart during or just after a skip-out makes finality late

**How it shows.** Nobody lies, a third are down, and the rest suffer two to five restarts, power losses or losses of messages, a few hops apart. Of 253 such runs on links of 0.6 to 1.9 s, 22 were late, and took up to 81 s.
None of 247 on `world` was, and none stopped for good.

**Causes.** Validators that begin a skip-out in different rounds vote for different last rounds. Those votes do not add up, so each round between is waited out.
And after a skip-out the next two leaders keep their turn, which is against [colluders](B82-a-plea-to-half.md). If a needed validator has just lost power, both rounds are waited out, for 10 to 12 s each on links of 1.9 s.

**Fixed in part.** If a round within a skip-out reaches its end, everyone begins the skip-out anew from there. That leaves 18 late runs, and takes the longest from 42 to 25 s on links of 0.6 s, from 46 to 30 s at 1 s, and from 81 to 61 s at 1.9 s.
Colluders gained nothing by it. For the second cause nothing was tried: without those two turns, colluders could pass over every honest leader.

**Tests.** `validators_that_disagree_on_where_a_skip_out_ends_come_to_agree`, which took 42 s before the fix, and `known_b83_a_second_power_loss_just_after_a_skip_out_is_late_on_slow_links`, in `lab/tests/lateness.rs`.
