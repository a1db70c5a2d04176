# The verdict on each promise

This is the last run of [the black-box check](../../blackbox/README.md), on [the promises](../../blackbox/PROMISES.md). [The journal](../109-the-promises-run-by-run.md) has every run, the failed ones too.

**Held** means that no record showed a breach, among 1 to 31 real validators on one machine. It says nothing of 1,200. **Tests pass** means that no record can show the promise, and that
its [named tests](../../blackbox/also.toml) passed. **Not run** means that the run left out its stories or tests. **Open** names the known bugs that break it, whatever the run showed.

Commit 5d86c5ca, 2027-01-10: 146 stories and 0 named tests, on 32 cores. 4 broken, 91 held, 11 not checked, 177 not run, 52 open bug. The check itself: lost_block-594810, story_took_hold.

**Open bug** means that no record of this run showed a breach, though a known bug breaks the promise. **Not checked** means that the black box names no story or test for it.

This was an independent check, by a model, with seed 594810. **The named tests and four stories were not run.** Four stories failed: two show the known bugs B62 and B850, `fees` shows the new B1850, and `pile_up` was not traced.
[The report](../605-every-promise-and-its-check.md#the-final-code) has each.

| Verdict | Promises |
|---|---|
| **Broken:** `empty_disks-594810`. Open: B62, B242, B392, B850 | P11 |
| **Broken:** `fees-594810` | P59 |
| **Broken:** `pile_up-594810`. Open: B833 | P55 |
| **Broken:** `slow_restarts_rebooted-594810`. Open: B54, B79, B162, B850, B852 | P8 |
| Held | P1, P3, P4, P16, P21, P25, P28, P29, P30, P31, P32, P33, P34, P36, P40, P42, P43, P44, P45, P46, P47, P48, P51, P52, P54, P57, P58, P60, P62, P66, P67, P68, P69, P70, P71, P72, P74, P76, P80, P88, P94, P96, P97, P98, P99, P101, P105, P115, P121, P124, P125, P136, P141, P145, P150, P151, P152, P166, P168, P169, P173, P178, P179, P182, P186, P188, P224, P226, P228, P230, P232, P234, P236, P241, P248, P249, P253, P274, P276, P278, P304, P305, P306, P307, P308, P310, P311, P313, P317, P318, P320 |
| Not checked | P156, P163, P171, P262, P279, P282, P284, P286, P290, P294, P303 |
| Not run | P75, P78, P79, P85, P100, P102, P113, P114, P116, P117, P118, P119, P120, P122, P123, P127, P128, P129, P130, P131, P132, P133, P135, P137, P138, P140, P142, P143, P144, P146, P147, P148, P149, P153, P154, P155, P157, P158, P159, P160, P162, P164, P167, P170, P172, P174, P175, P176, P177, P181, P183, P184, P185, P187, P189, P191, P192, P194, P195, P196, P197, P198, P199, P200, P201, P202, P203, P204, P205, P206, P207, P208, P209, P210, P211, P212, P214, P215, P216, P218, P219, P220, P221, P222, P223, P227, P229, P231, P235, P238, P240, P242, P243, P244, P245, P246, P247, P250, P251, P252, P256, P257, P258, P259, P260, P263, P264, P265, P266, P267, P270, P272, P275, P277, P280, P281, P283, P285, P287, P288, P289, P291, P292, P293, P295, P296, P297, P298, P299, P309, P312, P314, P315, P316, P319, P321, P322, P323, P324, P325, P326, P327, P328, P329, P330, P331, P332, P333, P334, P335 |
| Not run. Open: B1 | P269 |
| Not run. Open: B190, B801 | P301 |
| Not run. Open: B390 | P90, P213 |
| Not run. Open: B390, B892 | P89 |
| Not run. Open: B492 | P302 |
| Not run. Open: B59, B520 | P300 |
| Not run. Open: B61, B187, B656, B669, B850 | P12 |
| Not run. Open: B63, B187, B520, B823, B844 | P17 |
| Not run. Open: B656, B842, B843 | P19 |
| Not run. Open: B665 | P237, P239 |
| Not run. Open: B667, B820 | P81 |
| Not run. Open: B703, B727 | P134 |
| Not run. Open: B706 | P84, P161 |
| Not run. Open: B714 | P126 |
| Not run. Open: B731 | P217 |
| Not run. Open: B737, B864 | P193 |
| Not run. Open: B768 | P255 |
| Not run. Open: B810 | P254 |
| Not run. Open: B812 | P165 |
| Not run. Open: B813 | P61 |
| Not run. Open: B829 | P77 |
| Not run. Open: B830 | P233 |
| Not run. Open: B841 | P20 |
| Not run. Open: B844 | P18 |
| Open bug. Open: B1 | P5, P6, P23, P26, P35, P37, P93, P268 |
| Open bug. Open: B1, B242 | P24 |
| Open bug. Open: B1030 | P56 |
| Open bug. Open: B122, B774 | P65 |
| Open bug. Open: B187 | P13 |
| Open bug. Open: B267, B268, B520 | P50 |
| Open bug. Open: B268, B520 | P15 |
| Open bug. Open: B37, B122, B245, B392, B850, B1064 | P7 |
| Open bug. Open: B390 | P22, P83, P86 |
| Open bug. Open: B390, B656 | P110 |
| Open bug. Open: B390, B720, B721, B780, B781, B880 | P87 |
| Open bug. Open: B390, B817 | P109 |
| Open bug. Open: B492, B815, B816 | P2 |
| Open bug. Open: B511 | P107 |
| Open bug. Open: B58, B275, B503, B842 | P9 |
| Open bug. Open: B59, B267, B520 | P49 |
| Open bug. Open: B59, B63, B245, B520, B801, B828, B842 | P10 |
| Open bug. Open: B60, B842 | P82 |
| Open bug. Open: B62, B850 | P273 |
| Open bug. Open: B669, B817 | P111 |
| Open bug. Open: B673, B823 | P64 |
| Open bug. Open: B700, B706, B714, B1161 | P103 |
| Open bug. Open: B719, B1165, B832 | P106 |
| Open bug. Open: B720, B780, B880 | P190 |
| Open bug. Open: B745 | P53 |
| Open bug. Open: B745, B842 | P73 |
| Open bug. Open: B760 | P261 |
| Open bug. Open: B768 | P63 |
| Open bug. Open: B774 | P271 |
| Open bug. Open: B810 | P91, P92 |
| Open bug. Open: B810, B1066 | P27 |
| Open bug. Open: B812 | P104 |
| Open bug. Open: B814 | P38, P39, P225 |
| Open bug. Open: B815 | P112 |
| Open bug. Open: B818 | P41 |
| Open bug. Open: B822 | P95, P139 |
| Open bug. Open: B827 | P14 |
| Open bug. Open: B830 | P108 |
| Open bug. Open: B941 | P180 |
