# The verdict on each promise

This is the last run of [the black-box check](../../blackbox/README.md), on [the promises](../../blackbox/PROMISES.md). [The journal](../109-the-promises-run-by-run.md) has every run, the failed ones too.

**Held** means that no record showed a breach, among 1 to 31 real validators on one machine. It says nothing of 1,200. **Tests pass** means that no record can show the promise, and that
its [named tests](../../blackbox/also.toml) passed. **Not run** means that the run left out its stories or tests. **Open** names the known bugs that break it, whatever the run showed.

Commit ae0ab061, 2027-01-09: 124 stories and 0 named tests, on 28 cores. 26 broken, 68 held, 1 not checked, 17 not run. Also failed: checkpoints-301240, was_asked_with_a_hole. The check itself: checkpoints-301240, forgeries_are_noticed. The check itself: plain-301240, forgeries_are_noticed. The check itself: torn_write-301240, story_took_hold. The check itself: upstream_in_the_past-301240, story_took_hold.

**The fixes after that commit were not checked.** [The journal](../109-the-promises-run-by-run.md#run-15-traced) says what is known of each breach, and which were the check's own fault.

| Verdict | Promises |
|---|---|
| **Broken:** `any_cut-301240` | P21, P27, P47, P53, P66 |
| **Broken:** `astray-301240`, `crashes-301240`, `disks-301240` | P13 |
| **Broken:** `clocks_at_boot-301240` | P29, P45 |
| **Broken:** `crashes-301240`, `disks-301240`, `handed-301240`, `private-301240` | P64 |
| **Broken:** `crashes-301240`, `disks-301240`, `handed-301240`, `private-301240`. Open: B37 | P7 |
| **Broken:** `disks-301240`, `unfinalized-301240` | P50 |
| **Broken:** `empty_disks-301240`. Open: B62 | P11 |
| **Broken:** `full-301240` | P15 |
| **Broken:** `halt-301240`, `private-301240` | P2, P39, P68 |
| **Broken:** `old_disks_imaged-301240`. Open: B1 | P6, P23, P24, P26, P35 |
| **Broken:** `payrolls-301240` | P103 |
| **Broken:** `pruned_queue-301240` | P107 |
| **Broken:** `slow_restarts-301240`, `slow_restarts_rebooted-301240`. Open: B54, B79, B162 | P8 |
| **Broken:** `snapshots-301240` | P56 |
| **Broken:** `unfinalized-301240` | P49 |
| Held | P1, P3, P4, P5, P14, P16, P22, P25, P28, P30, P31, P32, P33, P34, P36, P37, P38, P40, P41, P42, P43, P44, P46, P48, P51, P52, P54, P55, P57, P58, P59, P60, P62, P63, P65, P67, P69, P70, P71, P72, P73, P74, P76, P80, P83, P86, P87, P88, P91, P92, P93, P94, P95, P96, P97, P98, P99, P101, P104, P105, P106, P108, P109, P110, P111 |
| Held. Open: B58 | P9 |
| Held. Open: B59 | P10 |
| Held. Open: B60 | P82 |
| Not checked | P112 |
| Not run | P18, P19, P20, P61, P75, P77, P78, P79, P81, P84, P85, P89, P90, P100, P102 |
| Not run. Open: B61 | P12 |
| Not run. Open: B63 | P17 |
