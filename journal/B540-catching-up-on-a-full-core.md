# B540. Catching up on a full core

**Open.**

**How it shows.** `taskset -c 0 blackbox/run disks` gives one core to seven validators, two followers and the clients. With twenty blocks in a slot they want all of it. Validators that came back empty, some 600 blocks behind, then took 26 s or more to report a new block.
That was so in five runs of five at 939c4fe3, with the clients at most 1.3 s late. Builds took about a fifth of that core. On two cores it took 11.9 s at most.

**Cause.** It was not traced. Catching up is left to threads that give way to voting, so they probably get too little of a full core. One validator showed no new header for 15 s.

**Not done.** The story now has two cores, so it no longer shows this in a whole run of the promises. [275](275-why-the-clients-were-late.md) has the runs.

**In [run 16](109-the-promises-run-by-run.md#run-16-traced)** `nemesis_small-565483` showed what may be the same bug, with six nodes on one core that had no idle time. A validator came back with a disk that was about 370 blocks old, and was restarted four times in 4 s.
It then executed four blocks in two minutes, and its lag grew from 442 rounds to 933. Its headers went from 555 to 727 in 105 s, while the chain made four a second.
It took the snapshot of height 768 within seconds of having that header, and ran 130 s after its last start. The record does not show why the headers were slow, so a fault in asking for them is not ruled out.
