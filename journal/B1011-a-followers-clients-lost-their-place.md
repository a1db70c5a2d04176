# B1011. In full blocks a follower's clients lost their place in the queue

**Fixed.** Found by an independent test of the pool, by a model.

**How it showed.** Three validators and a follower each got 450 transfers a second at one fee, where 1,250 fit. The median wait was 6 s at the validators, and 40 s at the follower. In a longer run two thirds of the followers' transfers expired, and none of the validators'.

**Cause.** In full blocks a node forwards only its oldest few transfers, and tells the leader how long each has waited. An upstream cannot believe a stranger's ages, so each of a follower's transfers began its wait anew when it was at last sent.

**Fix.** A follower does not hold transfers back in full blocks. It sends each as it comes. With [early refusals](375-refusing-early.md), the median was then 11.5 s at the validators and 9.6 s at the follower, and the longest 15 and 26 s.

**Cost.** In full blocks a follower repeats more to its upstreams. What an upstream refused for its own backlog waits for a repeat, so the follower had 17,000 paid where a validator had 25,000. It refused the rest.

**Test.** `b1011_…` in `crates/ledger/tests/ledger/forwarding.rs`.
