# 405. Lean lanes among 1,200

2027-01-10.

## The question

Blocks, wake-ups and nodes that are behind have all become cheaper in benchmarks since [402](402-lanes-among-1200.md). Last time such gains did not show on the shared hosts.
Do they now, and does the chain beat 71f73975 on the same hosts? That takes 240 hosts, since one machine cannot run 1,200 processes at these rates.

A second set of hosts asks whether the collapse that the first showed is mended, what a slow validator's declining its turns gains, and what a lost region costs.
