# B243. Two starts across a handover

**How it shows.** On a chain with epochs, all lose power while a third are down, and the epoch's time runs out. The first block after their return closes it, and payments then stop again for 9 to 11 s.
A tester saw that in 3 of 8 simulations, and it came in 14 of 24 more, among 6 to 16 validators. Among 4 it came in none of 8.

**Cause.** One block need not meet everyone's challenge, so some cannot cross at once (E5). They start by L12 in the new epoch, where they have no mirror's floor, and listen again for those who are down.

**Fix.** While the next block may close the epoch, a validator that has no witness sends its challenges to everyone, and not only to the two leaders whom it expects. Whoever leads the first block then stamps them all.
Listening less in the second start would have changed L12, and this changes no rule. A hostile leader of that one block can still leave the stamp out, and cost the chain one more start.

**Test.** `b243_a_start_across_a_handover_listens_once`, which fails without the fix.
