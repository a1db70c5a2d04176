# B801. Where one core carries a whole chain, empty validators take over five slots to catch up

**Fixed in part. Found by** the black-box check. It is what remains of [B540](B540-catching-up-on-a-full-core.md).

**How it shows.** `taskset -c 0 blackbox/run disks-264481` gives one core to seven validators, two followers and the clients. Validators that came back some 600 blocks behind reported a new block after 30 s, and later after 45 s.
That is one run with B540 mended, and the core was 6% idle. Before, five runs of five took 26 s or more. On two cores it took 11.9 s at most. The chain itself goes on, and every node does catch up.

**Cause.** A node's workers ran at a lower priority than its other threads, so that votes come first. But they gave way to every other program as well. On that core they got 190 ms in 5 s, where checking 700 headers takes about a second.

**Fix.** While a node is behind, its jobs run on threads of its own priority. That takes a few more threads, since one cannot take its priority back.

| The story's two longest returns, in seconds | First | Second |
|---|---|---|
| Before, two runs | 29.6, 25.6 | 43.5, 36.7 |
| After, two runs | 23.9, 23.5 | 34.9, 29.4 |

**Left.** The story still fails on one core. A profile of the returning node is flat: 43% on the core thread, and 36% in jobs. It has about a sixth of the core, and the chain goes on using the rest.

**Tests.** `b801_` in `node/src/runtime/workers.rs`. The black box expects `disks` to be late on half a core.
