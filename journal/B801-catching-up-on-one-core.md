# B801. Where one core carries a whole chain, empty validators take over five slots to catch up

**Open. Found by** the black-box check. It is what remains of [B540](B540-catching-up-on-a-full-core.md).

**How it shows.** `taskset -c 0 blackbox/run disks-264481` gives one core to seven validators, two followers and the clients. Validators that came back some 600 blocks behind reported a new block after 30 s, and later after 45 s.
That is one run with B540 mended, and the core was 6% idle. Before, five runs of five took 26 s or more. On two cores it took 11.9 s at most. The chain itself goes on, and every node does catch up.

**Cause.** Not traced. It looks like slowness in proportion: headers are checked on threads that give way to voting, and 600 took 15 to 20 s.

**To try.** Check headers at the node's own priority while it is behind, and leave the present round's votes unchecked until then.
