# B540. Catching up on a full core

**Open.**

**How it shows.** `taskset -c 0 blackbox/run disks` gives one core to seven validators, two followers and the clients. With twenty blocks in a slot they want all of it. Validators that came back empty, some 600 blocks behind, then took 26 s or more to report a new block.
That was so in five runs of five at 939c4fe3, with the clients at most 1.3 s late. Builds took about a fifth of that core. On two cores it took 11.9 s at most.

**Cause.** It was not traced. Catching up is left to threads that give way to voting, so they probably get too little of a full core. One validator showed no new header for 15 s.

**Not done.** The story now has two cores, so a whole run of the promises does not show this. [275](275-why-the-clients-were-late.md) has the runs.
