# B190. Validators that return among 1,200 vote only after 20 to 47 s

**Open.**

**How it showed.** Twice at bc055182, on 60 shared hosts of 8 cores, at 3,000 transfers a second. When a region came back, its first validator voted after 27 s and its last after 47.
When 399 came back in `full-crash`, that took 20 to 36 s, and the p99 wait rose to 15 s meanwhile.

**What has changed since.** A node that is far behind now takes the last state, and catching up no longer spends its peers' rations on repeats ([B188](B188-a-ration-spent-on-repeats.md)).
At efaa355d, on 240 hosts of 4 cores and at 10,000 a second, a region came back after 40 s. Half voted after 14.6 s and the last after 43 s, and the p99 wait was 4.6 s ([entry 131](131-the-figures-among-1200.md)).

**In the simulator** a third that was away for 25 s votes after 6.2 s among 31 and 6.3 s among 91, with hardly any load. Among 31 it was 6.2 s at bc055182 too. That floor is L12's nine rounds.

**The rest,** among 100 simulated validators, was bodies and pages, and [entry 180](180-returning-by-balances.md) removes both. Among 1,200 on slow hosts, half then voted after 10.2 s and the last after 18.3 s, against a target of 10.

Run 47 had 6.5 and 16.8 s. [B530](B530-no-place-for-a-ninth-state.md) was mended after it. [Run 61](283-three-hundred-on-crowded-hosts.md#among-1200), on overloaded hosts, had 10.7 and 28 s.

**Test.** `known_b190` expects over a slot among 31.
