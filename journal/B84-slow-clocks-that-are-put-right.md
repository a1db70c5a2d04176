# B84. A quorum whose slow clocks are put right stays behind for as long as they were slow

**How it showed.** Three of four validators boot after an outage with clocks that are five minutes behind, and are put right a second later. The chain went on, but five minutes in the past, for five minutes.
Virtual machines that were all frozen look the same. No follower was ready meanwhile.

If the clocks were behind by different amounts, those who are ahead of the rest cannot lead. With only a bare quorum up, that could break promise 5: nothing was final for just over 20 s in one of three runs
with 7 validators, and in one of three with 31.

**Cause.** It was the price of [B40](B40-clocks-a-day-ahead.md)'s fix. Validators whose right clocks jump ahead together see just the same, and to believe that stopped the chain for the whole jump. So a jump was doubted for as long as it was large.

**Fix.** Since [B76](B76-booting-under-a-wrong-clock.md), a wrong belief stops nothing. So a jump is now doubted for three slots and a sixtieth of its size at most: 17 s for five minutes, 72 s for an hour, and 24 minutes for a day.
No rule can do without some such wait and still ignore a glitch, since the two differ only in how long they last. An operator can [end it at once](../docs/operate/runbook.md#the-clock).

**Tests.** `a_quorum_whose_slow_clocks_are_put_right_comes_to_the_present` and `a_larger_bare_quorum_whose_clocks_were_behind_by_different_amounts_goes_on`, in `lab/tests/clocks.rs`.

**Cost.** A quorum's error that outlasts that wait is believed, where it used to cost nothing until it had lasted its whole size. It takes the chain ahead by up to sixty times as long as it lasted.

**What failed.** Coming forward to the time that over a third bear out ended the gaps with 4 and with 10 validators, which had been up to 38 s and 58 s, and is kept. It does nothing for those who are all behind alike.

**Attacked,** by its author only, with the random stories of [B76](B76-booting-under-a-wrong-clock.md). On real nodes, the stress story `clocks_behind` had 3.1 s at most with nothing final, and its follower was well after 5.3 s.

**Attacked again,** by someone else and by reading only. Nothing was found but [B104](B104-clocks-that-flap.md).

**Found by:** not recorded.
