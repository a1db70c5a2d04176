# 129. A rig of stand-ins, and a cost model for shared hosts

2027-01-08.

**The problem.** A drill among 16 hides what a broadcast and a quorum's votes cost, and a run among 1,200 takes a hundred core-hours. The simulator has 1,200, but its waits were a third shorter than the real ones.

## The rig

| Option | Why, or why not |
|---|---|
| The simulator plays the other 1,199 | It needs about 15 s for each second at 10,000 transfers a second, and has no real signatures |
| Replay what one simulated validator received | The real one's own block would differ from the recording |
| **Script the rounds before its turn** | Chosen, on the siege's history and peers. It must follow changes to the messages, and fails if the node does not do its part |

`cargo xtask siege roles` has blocks of 2,000 transfers and no delays. These are medians in ms, on eight cores of a busy machine. A leader is timed once in each run.

| | e54fec90, with `lto = "off"` | 70997b8e | Again, as the whole test suite ran on the same cores |
|---|---|---|---|
| A collector, from a quorum's last vote to its first datagram; from that to its last | 7.7; 8.4 | 6.7; 7.4 | 15.5; 16.4 |
| A leader, to its first shard; its last; its header's last datagram | 26; 61; 37 | 14; 45; 52 | 48; 82; 97 |
| A relay, to its last datagram | 67, to everyone | 32, to the half that it is dealt | 32 |
| A voter, from the first shard to its vote | 12.6 | 9.5 | 15.5 |

So no one role is slow by itself. A voter with cores of its own takes 10 ms for this block, where one of five on four cores took about 60 in [run 37](130-what-limits-ten-thousand-a-second.md).
**The rig could not have predicted that run,** as we had hoped. What it lacks is the other validators of the host.

## The model

`"hosts": "shared"` takes its costs from run 37's gauges: jobs by their bytes, 2.5 times the core thread's work, 60 ns for each byte that is cut, and a mean of 5 ms more on each link.
They were set once, and not tuned to the result. The default costs stay, since every pinned seed of the tests depends on them, and they stand for a processor without AVX-512.

| p50 / p99, ms | Default | `shared` | Run 37 |
|---|---|---|---|
| 3,000 a second: between cuts | 241 / 314 | 288 / 358 | 307 / 472 |
| The wait | 622 / 872 | 718 / 990 | 801 / 1,232 |
| 10,000 a second: between cuts | 379 / 529 | 446 / 648 | 503 / 700 |
| The wait | 841 / 1,220 | 992 / 1,453 | 1,144 / 1,911 |

Each simulation was made once, with seed 1, `transfer_ns` at 3,000 and about ten seconds at each rate, on code a quarter of an hour newer than the run's.
**The model is still short: by 10% to 13% at the median, and 20% to 24% at the p99.** It has no hosts that stall for hundreds of milliseconds, and no bursts of loss.
