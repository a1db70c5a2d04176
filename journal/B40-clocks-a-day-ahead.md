# B40. Five seconds of a quorum's clocks a day ahead stop the chain for a day

**How it shows.** Three of four clocks are a day ahead for five seconds, and are then put right. Nothing is final afterwards. At 1f00fe2 all 110 later transfers were told that they had expired.
A wrong year would stop the chain for a year, and no command helps. One bad time source that a quorum shares is enough.

**Cause.** A voter bounds a block's beat by its own clock alone (`link_to_justify`), and each later block needs a later beat.

**Fix.** The rules are as they were, and are given another time. The host compares the clock with the time since the boot, which counts suspension, and says when the clock has been set (`Input::ClockSet`).
`replica/src/reckoning.rs` then goes by the earlier of the clock and the time from before, until [the jump has lasted as long as it is large, or is borne out](../docs/operate/runbook.md#the-clock).
So a short error costs nothing. Since [B76](B76-booting-under-a-wrong-clock.md) one that is believed does not stop the chain either, and since [B84](B84-slow-clocks-that-are-put-right.md) a jump is believed sooner. Time that passes is never doubted, so a stall or a pause costs nothing more.
`data/clock` carries the time over a restart within one boot.

A clock that was behind and is put right looks just like the error. A final block that is later than the old time tells them apart. In a stall there may be none, so a peer's status now has its time, and over a third are believed.

**Not chosen.** Believing a jump gradually would shorten every timer meanwhile, and move the chain's time with each error. A rule that bounds a block by how long its parent was held needs the same escapes, inside the spec.

**Cost.** A status has 8 bytes more. A validator that distrusts its clock in a stall asks everyone for theirs, and again whenever its wait has doubled.
If two thirds were behind together by D, and no final block shows it, the chain goes on at the old time while they doubt that, and transfers expire later. If a validator's peers that are right number a third or fewer, it waits as long.
A time that was once believed is believed again if the clock returns to it within an hour. Booting under a wrong clock is [B76](B76-booting-under-a-wrong-clock.md).

**Tests.** `lab/tests/clocks.rs` runs `scenarios/outages/clocks-ahead`, and clocks that flap, race, or jump during a restart or a pause, with a liar too. Those fail without the fix.
Two more fail without the word of final blocks, or of peers. `node/tests/cluster.rs` has a real node.
With four processes under libfaketime, a day ahead for 5 s, aa2c5ed went to slot 21,604 and stood still. This build stayed ready, and made a block a second throughout.

**Attacked.** An independent attack broke the fix twice, in the simulator, and both are mended.

- Of four validators one lied, and one was ten seconds behind. All clocks then jumped by a day, for ten seconds. Final blocks refuted the slow one's time, so it believed the whole day, and with the liar it was witness enough.
  The chain stopped for a day. A final block must now bear out half of a jump: `a_validator_that_is_a_little_behind_is_no_witness_for_a_jump`.
- With nobody lying, three of four came back from an outage with clocks that were 100, 85 and 70 s behind, and were put right. Each kept its own old time, so only the slowest could lead, and nothing was final
  for up to 38 s at a time. A validator now believes as much of a jump as over a third bear out: `once_vouched_for_a_bare_quorum_whose_clocks_were_behind_by_different_amounts_goes_on`. What was left is [B84](B84-slow-clocks-that-are-put-right.md).

**Attacked again.** The random stories of [B76](B76-booting-under-a-wrong-clock.md) found no gap that partial belief leaves. Running clocks of real nodes were set to 1970, to before it, to 2250 and an hour back, all at once. No node ended, and each time the chain went on within a second of their being put right.

**Found by** the audit of halts, at 1f00fe2.
