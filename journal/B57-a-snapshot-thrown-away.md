# B57. A snapshot is thrown away when it is nearly whole

**How it shows.** Needed validators are 20 minutes behind, on links of 1.9 s that lose 5%. At 1f00fe2 finality resumed after 36 to 40 s, on three seeds of `scenarios/outages/far-behind-lossy`.
In `cargo xtask siege far-and-lossy` a node dropped a state of which it lacked 77 pages of 25,000, and later a whole one. It was level after 92 s.

**Cause.** `Download::is_stalled` wanted each sixteenth of the pages within two slots. Under loss, each try brings a share of what is lacking, so the last sixteenth takes the most tries. A stalled download gave way to any other snapshot.
And `snapshot_wanted` dropped even a whole one once bodies had brought the root within 512 blocks.

**Fix.** Stalling no longer ends a download. The node takes the next best way beside it, and goes on asking for an eighth of its pages at a time. It keeps the downloads of the last state and of the newest saved one,
the one that it aims at, and the one other that has got furthest, if that is half done. One that was begun to save work is kept until the root passes it. One that stood in for denied bodies still ends when they turn up, so an archive loses none by this.
Each halving of what is lacking counts as progress, and the last pages are asked of up to four peers at once.

**Cost.** Up to four states' pages in memory, for one. Colluders who alone have a saved snapshot, and trickle its pages, can hold a node for about 27 stages of 8 s, for 16. They cannot once the chain has stopped for five slots: a validator then turns to the last state.

**Measured.** With this alone, `far-behind-lossy` took 26.0 s on seed 3. That is still late, by [B58](B58-twenty-minutes-behind.md), which has its present figures. The siege was not run again.

**Tests.** `a_snapshot_that_is_nearly_whole_and_still_coming_is_finished` and `a_snapshot_that_has_stalled_is_kept_while_other_ways_are_tried`, in `replica/tests/sync/slow.rs`.

**Attacked.** An independent attack read the order of the downloads, and tried them on a chain that moves on slow links. What it found is in [B52](B52-seven-minutes-behind.md). It ran no colluders who trickle pages.

**Found by** the audit of overload, at 1f00fe2.
