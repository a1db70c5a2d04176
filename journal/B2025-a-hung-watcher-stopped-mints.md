# B2025. One hung watcher, or one pause, stopped all mints for seven times as long

**Found by** an independent test of the bridge, by a model.

**How it showed.** With one of three watchers paused, a deposit took 245 s. After a pause of 25 s, nothing was minted for 176 s.

**Cause.** The rest after an attempt that found too few watchers was seven times the attempt, with no limit. A watcher that was a moment early was not asked again while the relayer waited for the hung one.

**Fix.** That rest is at most 10 s, as the others are. Watchers that have refused are asked again each second while any has yet to answer.

**Test.** `B2025`, twice, in the bridge's `delays`. Each fails without the fix.
