# B243. Two starts across a handover

**How it shows.** On a chain with epochs, all lose power while a third are down, and the epoch's time runs out. The first block after their return closes it, and payments then stop again for 9 to 11 s.
A tester saw that in 3 of 8 simulations, and it came in 14 of 24 more, among 6 to 16 validators. Among 4 it came in none of 8.

**Cause.** One block need not meet everyone's challenge, so some cannot cross at once (E5). They start by L12 in the new epoch, where they have no mirror's floor, and listen again for those who are down.

**Tried.** Nothing. A run that has listened once may not need to again, since whoever is ahead would have answered it by E7. That changes L12, and wants a model first.

**Test.** `known_b243_a_start_across_a_handover_listens_twice`.
