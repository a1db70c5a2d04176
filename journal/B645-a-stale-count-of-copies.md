# B645. `TesselFewCopies` stayed on over a healthy chain

**Fixed.** Found by an independent test of the operator's tools, by a model.

After 12 slots without peers, the alert's condition held for all 250 that were watched.

**Cause.** An era that was counted meanwhile waited for its next turn, which on an old chain is days away.

**Fix.** Up to four eras with few copies are counted again at every turn, and while there are four, no other is. Ignoring silent keepers was the other way, but dead ones are silent too.

**Left.** While four eras really are scarce, the metric may miss one that is scarcer. The alert is on either way.

**Test.** `b645_copies_that_were_only_out_of_reach_soon_count_again`.
