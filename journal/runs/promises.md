# The verdict on each promise

This is the last run of [the black-box check](../../blackbox/README.md), on [the promises](../../blackbox/PROMISES.md). [The journal](../109-the-promises-run-by-run.md) has every run, the failed ones too.

**Held** means that no record showed a breach, among 1 to 31 real validators on one machine. It says nothing of 1,200. **Tests pass** means that no record can show the promise, and that
its [named tests](../../blackbox/also.toml) passed. **Not run** means that the run left out its stories or tests. **Open** names the known bugs that break it, whatever the run showed.

Commit 0a196678, 2027-01-09: 134 stories and 17 named tests, on 28 cores. 25 broken, 75 held, 1 not checked, 2 not run, 9 tests pass.

**Changes after that commit were not checked,** and the named tests' results are those of CI at the earlier 29aa4c1d. [The journal](../109-the-promises-run-by-run.md#run-16-traced) says what is known of each breach.

| Verdict | Promises |
|---|---|
| **Broken:** `any_call-565483` | P73 |
| **Broken:** `any_cut-565483` | P21, P27, P47, P53, P66 |
| **Broken:** `empty_disks-565483`. Open: B62 | P11 |
| **Broken:** `nemesis_small-565483` | P36, P64, P65, P67, P80 |
| **Broken:** `nemesis_small-565483`, `old_disks_imaged-565483`. Open: B1 | P24 |
| **Broken:** `old_disks_imaged-565483`. Open: B1 | P6, P23, P26, P35 |
| **Broken:** `slow_restarts_rebooted-565483`. Open: B54, B79, B162 | P8 |
| **Broken:** `test_bridge-1` | P89, P90, P100 |
| **Broken:** `test_spec-1` | P20 |
| **Broken:** `unfinalized-565483` | P49, P50, P55 |
| Held | P1, P2, P3, P4, P5, P13, P14, P15, P16, P22, P25, P28, P29, P30, P31, P32, P33, P34, P37, P38, P39, P40, P41, P42, P43, P44, P45, P46, P48, P51, P52, P54, P56, P57, P58, P59, P60, P62, P63, P68, P69, P70, P71, P72, P74, P76, P77, P83, P86, P87, P88, P91, P92, P93, P94, P95, P96, P97, P98, P99, P101, P102, P103, P104, P105, P106, P107, P108, P109, P110, P111 |
| Held. Open: B37 | P7 |
| Held. Open: B58 | P9 |
| Held. Open: B59, B540 | P10 |
| Held. Open: B60 | P82 |
| Not checked | P112 |
| Not run | P78 |
| Not run. Open: B63 | P17 |
| Tests pass | P18, P19, P61, P75, P79, P81, P84, P85 |
| Tests pass. Open: B61 | P12 |
