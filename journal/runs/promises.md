# The verdict on each promise

This is the last run of [the black-box check](../../blackbox/README.md), on [the promises](../../blackbox/PROMISES.md). [The journal](../109-the-promises-run-by-run.md) has every run, the failed ones too.

**Held** means that no record showed a breach, among 1 to 31 real validators on one machine. It says nothing of 1,200. **Tests pass** means that no record can show the promise, and that
its [named tests](../../blackbox/also.toml) passed. **Not run** means that the run left out its stories or tests. **Open** names the known bugs that break it, whatever the run showed.

Commit ee9f56e8, 2027-01-08: 41 stories and 0 named tests, on 32 cores. 16 broken, 49 held, 1 not checked, 46 not run. The check itself: lost_block-180633, story_took_hold. Also failed: returns-180633, was_met_while_behind. The check itself: returns-180633, forgeries_are_noticed.

85 stories were not played, and most breaches were not traced. [The journal](../109-the-promises-run-by-run.md#run-14-mostly-not-traced) lists both.

| Verdict | Promises |
|---|---|
| **Broken:** `crashes-180633`, `disks-180633`, `handed-180633`, `private-180633`, `returns-180633` | P64 |
| **Broken:** `crashes-180633`, `disks-180633`, `handed-180633`, `private-180633`, `returns-180633`. Open: B37 | P7 |
| **Broken:** `disks-180633` | P50 |
| **Broken:** `empty_disks-180633`. Open: B62 | P11 |
| **Broken:** `lost_stores-180633` | P51, P52 |
| **Broken:** `old_disks_imaged-180633`. Open: B1 | P6, P23, P24, P26, P35 |
| **Broken:** `partitions-180633`, `relapse-180633` | P13 |
| **Broken:** `private-180633` | P2, P39, P68 |
| **Broken:** `returns-180633`, `snapshots-180633` | P56 |
| Held | P1, P3, P4, P5, P16, P21, P22, P25, P27, P28, P29, P30, P31, P32, P33, P34, P36, P37, P38, P40, P41, P42, P43, P44, P45, P46, P47, P48, P49, P53, P54, P55, P57, P60, P63, P65, P66, P67, P70, P72, P80, P83, P93, P94, P101, P109, P110, P111 |
| Held. Open: B60 | P82 |
| Not checked | P112 |
| Not run | P14, P15, P18, P19, P20, P58, P59, P61, P62, P69, P71, P73, P74, P75, P76, P77, P78, P79, P81, P84, P85, P86, P87, P88, P89, P90, P91, P92, P95, P96, P97, P98, P99, P100, P102, P103, P104, P105, P106, P107, P108 |
| Not run. Open: B54, B79, B162 | P8 |
| Not run. Open: B58 | P9 |
| Not run. Open: B59 | P10 |
| Not run. Open: B61 | P12 |
| Not run. Open: B63 | P17 |
