# The verdict on each promise

This is the last run of [the black-box check](../../blackbox/README.md), on [the promises](../../blackbox/PROMISES.md). [The journal](../109-the-promises-run-by-run.md) has every run, the failed ones too.

**Held** means that no record showed a breach, among 1 to 31 real validators on one machine. It says nothing of 1,200. **Tests pass** means that no record can show the promise, and that
its [named tests](../../blackbox/also.toml) passed. **Not run** means that the run left out its stories or tests. **Open** names the known bugs that break it, whatever the run showed.

Commit bb7feee4, 2027-01-10: 147 stories and 0 named tests, on 28 cores. 2 broken, 48 held, 122 not checked, 84 not run, 47 open bug.

**Open bug** means that no record of this run showed a breach, though a known bug breaks the promise. **Not checked** means that the black box names no story or test for it.

This was an independent check, by a model, with seed 253591. **The named tests were not run, and changes after that commit were not checked.** Two stories failed, and show the known bugs B62 and B850.
[The report](../109-the-promises-run-by-run.md#run-18-traced) traces each.

| Verdict | Promises |
|---|---|
| **Broken:** `empty_disks-253591`. Open: B62, B242, B392, B850 | P11 |
| **Broken:** `slow_restarts_rebooted-253591`. Open: B54, B79, B162, B850, B852 | P8 |
| Held | P1, P3, P4, P16, P21, P28, P29, P30, P31, P32, P33, P34, P36, P40, P42, P43, P44, P45, P46, P47, P48, P51, P52, P54, P57, P58, P59, P60, P62, P66, P67, P68, P69, P70, P71, P72, P74, P76, P80, P88, P94, P96, P97, P98, P99, P101, P102, P105 |
| Not checked | P115, P117, P119, P121, P123, P124, P125, P136, P137, P138, P141, P142, P143, P144, P145, P150, P151, P152, P154, P156, P157, P159, P163, P164, P166, P168, P169, P171, P172, P173, P176, P177, P178, P179, P181, P182, P183, P184, P185, P186, P187, P188, P199, P200, P201, P202, P203, P204, P205, P206, P207, P208, P210, P211, P215, P221, P223, P224, P226, P227, P228, P229, P230, P232, P234, P235, P236, P241, P242, P243, P247, P248, P249, P250, P251, P252, P253, P262, P263, P265, P266, P267, P270, P272, P274, P275, P276, P278, P279, P280, P281, P282, P283, P284, P285, P286, P287, P288, P289, P290, P291, P292, P293, P294, P295, P296, P297, P298, P299, P303 |
| Not checked. Open: B1 | P268, P269 |
| Not checked. Open: B190, B801 | P301 |
| Not checked. Open: B492 | P302 |
| Not checked. Open: B59, B520 | P300 |
| Not checked. Open: B62, B850 | P273 |
| Not checked. Open: B760 | P261 |
| Not checked. Open: B774 | P271 |
| Not checked. Open: B814 | P225 |
| Not checked. Open: B822 | P139 |
| Not checked. Open: B830 | P233 |
| Not checked. Open: B941 | P180 |
| Not run | P75, P78, P79, P85, P100, P113, P114, P116, P118, P120, P122, P127, P128, P129, P131, P132, P133, P135, P140, P146, P147, P148, P149, P153, P155, P158, P160, P162, P167, P170, P174, P175, P189, P191, P192, P194, P195, P196, P197, P198, P209, P212, P214, P216, P218, P219, P220, P222, P231, P238, P240, P244, P245, P246, P256, P257, P258, P259, P260, P264, P277 |
| Not run. Open: B390 | P90, P213 |
| Not run. Open: B390, B892 | P89 |
| Not run. Open: B61, B187, B656, B669, B850 | P12 |
| Not run. Open: B63, B187, B520, B823, B844 | P17 |
| Not run. Open: B656, B842, B843 | P19 |
| Not run. Open: B665 | P237, P239 |
| Not run. Open: B667, B820 | P81 |
| Not run. Open: B703, B727 | P134 |
| Not run. Open: B705, B706 | P84 |
| Not run. Open: B706 | P161 |
| Not run. Open: B714 | P126 |
| Not run. Open: B720, B780, B880 | P190 |
| Not run. Open: B731 | P217 |
| Not run. Open: B737, B864 | P193 |
| Not run. Open: B768 | P255 |
| Not run. Open: B810 | P254 |
| Not run. Open: B812 | P165 |
| Not run. Open: B813 | P61 |
| Not run. Open: B841 | P20 |
| Not run. Open: B844 | P18 |
| Not run. Open: B872 | P130 |
| Open bug. Open: B1 | P5, P6, P35, P37, P93 |
| Open bug. Open: B1, B242 | P24 |
| Open bug. Open: B1, B811 | P23, P26 |
| Open bug. Open: B1030 | P56 |
| Open bug. Open: B122, B774 | P65 |
| Open bug. Open: B187 | P13 |
| Open bug. Open: B267, B268, B520 | P50 |
| Open bug. Open: B268, B520 | P15 |
| Open bug. Open: B37, B122, B245, B392, B850, B1064, B1183 | P7 |
| Open bug. Open: B390 | P22, P83, P86 |
| Open bug. Open: B390, B656 | P110 |
| Open bug. Open: B390, B720, B721, B780, B781, B880 | P87 |
| Open bug. Open: B390, B817 | P109 |
| Open bug. Open: B492, B815, B816, B1155 | P2 |
| Open bug. Open: B511 | P107 |
| Open bug. Open: B58, B275, B503, B842 | P9 |
| Open bug. Open: B59, B267, B520 | P49 |
| Open bug. Open: B59, B63, B245, B520, B801, B828, B842 | P10 |
| Open bug. Open: B60, B842 | P82 |
| Open bug. Open: B669, B817 | P111 |
| Open bug. Open: B673, B823 | P64 |
| Open bug. Open: B700, B706, B714, B1161 | P103 |
| Open bug. Open: B719, B1165, B832 | P106 |
| Open bug. Open: B745 | P53 |
| Open bug. Open: B745, B842 | P73 |
| Open bug. Open: B768 | P63 |
| Open bug. Open: B810 | P91, P92 |
| Open bug. Open: B810, B1066, B1180 | P27 |
| Open bug. Open: B811 | P25 |
| Open bug. Open: B812 | P104 |
| Open bug. Open: B814 | P38, P39 |
| Open bug. Open: B815 | P112 |
| Open bug. Open: B818 | P41 |
| Open bug. Open: B822 | P95 |
| Open bug. Open: B827 | P14 |
| Open bug. Open: B829 | P77 |
| Open bug. Open: B830 | P108 |
| Open bug. Open: B833 | P55 |
