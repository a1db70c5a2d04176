# B290. A standing collector would have been in debt for ever

**Cause.** The inbox charges a peer for the time that its messages take, times 1,800 among 1,200. A certificate takes over a millisecond to check, so it is a debt of two seconds.
Drawn collectors paid that off between their turns. A hub sends fifteen a second, so its certificates would have waited behind clients, history, transfers, and every colluder who owed less.

**Fix.** Nobody is charged for a message that ends a round, or brings the newest header, keep certificate or finality. Each can happen once in a round, so no peer gains much by it. A liar whom that step finds out still pays.

**Test.** `nobody_is_charged_for_the_message_that_ends_a_round_but_its_copy_is` in `replica/tests/cluster`, which fails without the fix.

**Found** by calculation, before hubs landed. Its cost in waiting was not measured.
