# 283. Three hundred on crowded hosts

2027-01-09.

**The questions,** written before the runs. Five validators to a host of four cores show what neither the simulator nor one machine does, and 60 such hosts cost a quarter of what 1,200 validators need.

1. Under `sabotage` every honest vote is needed. Which validator is last in each round, at which step, and why? Who asks for a hurry?
2. Do the tail at 10,000 a second, the slow returners and the collapse at 20,000 show at this size? If so, does each change mend them?
3. Then, on 240 hosts: what do the final rules give among 1,200, and does the seed that broke promise 5 under `sabotage` now keep it?
