# B57. A snapshot is thrown away when it is nearly whole

**How it shows.** Needed validators are 20 minutes behind, on links of 1.9 s that lose 5%. At 1f00fe2 finality resumed after 36 to 40 s, on three seeds of `scenarios/outages/far-behind-lossy`.
In `cargo xtask siege far-and-lossy` a node dropped a state of which it lacked 77 pages of 25,000, and later a whole one. It was level after 92 s.

**Cause.** `Download::is_stalled` wants each sixteenth of the pages within two slots. Under loss, each try brings a share of what is lacking, so the last sixteenth takes the most tries. A stalled download gives way to any other snapshot.
And `snapshot_wanted` drops even a whole one once bodies have brought the root within 512 blocks.

**Tried, at 1f00fe2.** Counting each halving of what is lacking as progress. The siege took 33 s, and the scenario 24 to 28 s, which is still late by [B58](B58-twenty-minutes-behind.md).
Colluders who trickle pages could then hold a node for 27 stages of 8 s, for 16. It is not in. Keeping a begun snapshot while it is above the root was not tried.

**Test.** `known_b57_a_snapshot_that_is_nearly_whole_and_still_coming_is_thrown_away`, in `replica/tests/sync/slow.rs`. Its follower begins again when it has 1,008 pages of 1,024.
