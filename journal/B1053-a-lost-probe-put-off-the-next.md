# B1053. A lost probe put off the next one

**Fixed.** Found in simulations of restarts on slow and lossy links, for [entry 385](385-hops-that-were-wasted.md).

**How it showed.** With a third dead, links turned slow and lost 5%. Two validators took 9 and 13 s to find a dead leader out, where the rest took 5 s. Nothing was final for 22.7 s.

**Cause.** An unanswered probe lengthens the hop by its age. So the round's end moved away, the round never became late, and probes went out only once in a slot. Each of the first two lacked one answer.

**Fix.** A probe that is overdue, and shows slow links by its age, counts as a late round does (L10). The next then follows within a hop.

**What failed.** Doing so for any overdue probe also sent more pings between overloaded hosts on quick links. `slow_leaders_pay_all_that_was_accepted_with_seed_15` then lost transfers.

**Test.** `l10_unanswered.txt`.
