# 131. The figures among 1,200

2027-01-08.

**The question,** written before the runs. After the changes that [run 37](130-what-limits-ten-thousand-a-second.md) called for, what is the wait among 1,200 real processes at 3,000, 10,000 and 20,000 a second,
and at 10,000 as Frankfurt dies, stays down and returns? The simulator [is a quarter short](129-a-rig-and-a-cost-model.md) at the p99, and one machine has a tenth of the cores. The hosts are again 240 of 4 cores, so that the figures compare.
