# B2064. A disk that was nearly full for seconds cost a node the day's blocks

**Found by** an independent test of kinds of fault from other systems' reports, by a model.

**How it showed.** Another file nearly filled the disk for 15 s. A follower pruned 8,192 blocks that were minutes old, and fetched none back. No status, metric or alert showed it.

**Cause.** The height at which recent bodies begin only rose during a run, so that a node would not fetch what it had just pruned.

**Fix.** It goes down again once the eras fit. `unfit_blocks` in the status and the metrics counts what is given up, `tessel status` and the log say so, and `TesselHistoryCutShort` fires. See [entry 732](732-room-that-comes-back.md).

**What it costs.** What was pruned is fetched again. The alert stays on at a node whose disk is simply too small for a day, until its operator adds room or sets `keep_hours`.

**Test.** `b2064_…`, in the replica's `small_disks`.
