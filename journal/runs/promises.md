# The verdict on each promise

This is the last run of [the black-box check](../../blackbox/README.md), on [the promises](../../blackbox/PROMISES.md). [The journal](../109-the-promises-run-by-run.md) has every run, the failed ones too.

**Held** means that no record showed a breach, among 1 to 31 real validators on one machine. It says nothing of 1,200. **Tests pass** means that no record can show the promise, and that
its [named tests](../../blackbox/also.toml) passed. **Not run** means that the run left out its stories or tests. **Open** names the known bugs that break it, whatever the run showed.

Commit 8316f049, 2027-01-08: 128 stories and 0 named tests, on 32 cores. 15 broken, 76 held, 17 not run. The check itself: api_flood-878700, broke. Also failed: checkpoints-878700, was_asked_with_a_hole. The check itself: checkpoints-878700, forgeries_are_noticed. Also failed: clocks-878700, clocks_were_wrong. The check itself: plain-878700, forgeries_are_noticed. The check itself: returns-878700, broke. The check itself: upstream_in_the_past-878700, story_took_hold.

[The journal](../109-the-promises-run-by-run.md#run-13-traced) traces each. P49 and P50 are broken by B267 and B268. P29 was the check's fault, and P7, P13, P27, P41 and P64 probably an overloaded machine's.

| Verdict | Promises |
|---|---|
| **Broken:** `any_bit-878700` | P73 |
| **Broken:** `crashes-878700` | P29 |
| **Broken:** `disks-878700`, `lone-878700`, `private-878700` | P64 |
| **Broken:** `disks-878700`, `lone-878700`, `private-878700`. Open: B37 | P7 |
| **Broken:** `empty_disks-878700`. Open: B62 | P11 |
| **Broken:** `lone-878700` | P13, P27, P41 |
| **Broken:** `old_disks_imaged-878700`. Open: B1 | P6, P23, P24, P26, P35 |
| **Broken:** `slow_uplinks-878700`, `unfinalized-878700` | P49, P50 |
| Held | P1, P2, P3, P4, P5, P14, P15, P16, P21, P22, P25, P28, P30, P31, P32, P33, P34, P36, P37, P38, P39, P40, P42, P43, P44, P45, P46, P47, P48, P51, P52, P53, P54, P55, P56, P57, P58, P59, P60, P62, P63, P65, P66, P67, P68, P69, P70, P71, P72, P74, P76, P80, P83, P86, P87, P88, P91, P92, P93, P94, P95, P96, P97, P98, P99, P101, P103, P104, P105, P106, P107, P108 |
| Held. Open: B54, B79, B162 | P8 |
| Held. Open: B58 | P9 |
| Held. Open: B59 | P10 |
| Held. Open: B60 | P82 |
| Not run | P18, P19, P20, P61, P75, P77, P78, P79, P81, P84, P85, P89, P90, P100, P102 |
| Not run. Open: B61 | P12 |
| Not run. Open: B63 | P17 |
