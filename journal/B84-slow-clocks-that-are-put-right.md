# B84. A quorum whose slow clocks are put right stays behind for as long as they were slow

**How it shows.** Three of four validators boot after an outage with clocks that are five minutes behind, and are put right a second later. The chain goes on, but five minutes in the past, for five minutes.
Virtual machines that were all frozen look the same. By the rules of [B19](B19-a-follower-in-the-past.md) and [B28](B28-ready-with-a-slow-clock.md), no follower is ready meanwhile, and one that starts does not answer.

If the clocks were behind by different amounts, those who are ahead of the rest cannot lead. With only a bare quorum up, that can break promise 5: nothing was final for just over 20 s in one of three runs
with 7 validators, and in one of three with 31.

**Cause.** It is the price of [B40](B40-clocks-a-day-ahead.md)'s fix, before which such clocks were believed at once. Validators whose right clocks jump ahead together see just the same, and to believe that stops the chain for the whole jump.

**Tried.** Validators now come forward to the time that over a third bear out. That ended the gaps with 4 and with 10 validators, which had been up to 38 s and 58 s. To go further would take the word of those who may all be lying.
An operator can [end it at once](../docs/operators.md#the-clock).

**Test.** `known_b84_a_quorum_whose_slow_clocks_are_put_right_stays_behind`, in `lab/tests/clocks.rs`.
