# B83. On slow links, a restart during or just after a skip-out made finality late

**How it showed.** Nobody lies, a third are down, and the rest suffer two to five restarts, power losses or losses of messages, a few hops apart. Of 253 such runs on links of 0.6 to 1.9 s, 22 were late, and took up to 81 s.

**Causes.** Validators that began to skip a starter's nine rounds in different rounds voted for different last rounds. Those votes did not add up, so each round between was waited out.
And the next two leaders then kept their turn, against [colluders](B82-a-plea-to-half.md), though a needed validator that had just lost power could not vote for them.

**What was not enough.** Beginning anew from a round that was waited out left 18 runs late, by up to 41 s.

**Fix.** [The entry vote](85-the-entry-vote.md) replaced the skip-out, and has the figures. Each round of a run now gets a skip vote, so those of validators who disagree on its end still add up.

**Tests.** `with_operators_five_restarts_and_power_cuts_in_a_row_cost_under_five_slots`, which took 42 s at first, and `with_operators_three_power_cuts_in_a_row_on_the_slowest_links_cost_under_five_slots`, which was the expected failure. Both are in `lab/tests/lateness.rs`.

**Found by** an independent attack on the keep vote.
