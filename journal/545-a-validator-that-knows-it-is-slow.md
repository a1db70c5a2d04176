# 545. A validator that knows that it is slow

2027-01-10.

## The problem

Among 1,200 ([entry 405](405-lean-lanes-among-1200.md)) the hosts that lost 30% or more took 4 to 9% of the transfers, and had 58 to 81% of the slowest hundredth. At the peak some stayed 21 s behind.
