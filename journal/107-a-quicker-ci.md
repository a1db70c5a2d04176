# A CI that does not wait

**The problem.** `.ci/run` took 29 to 33 minutes on 32 cores, and nothing said where they went. Reading it, and then timing its parts, showed that the machine was mostly idle.

| Waste | How much | Now |
|---|---|---|
| Cargo runs test programs one after another. All that had a socket or a clock ran with nothing beside it: the drills, the SDK, the bridge, the traces, Chromium, nginx, the black box and some forty more | Their times add up to about 17 minutes, in the run below. Together they used about 1,600 s of processor, which is 50 s of 32 cores | Six at a time, ahead of all other work |
| The model checks began only after all those, though they need no build | They were the longest of what followed | They start at once, with the processor time that the build leaves |
| The large models | The longest alone takes 8 minutes on 8 cores | In `cargo xtask slow` |
| Builds that differed only in their features: `-p tessel-node --test outside`, `--bin tessel` for the SDK, `-p tessel-lab`, `-p tessel-consensus --example`, and a second clippy | The one such build that is left, `tessel` as it ships, takes 280 s of processor | One build serves the rest |
| cargo-deny was built before any test could start | Not timed | Beside everything, at idle priority |

Each change was not timed by itself: the machine was shared with eight other builds throughout, so the sums above stand in for that.

## Options

| Option | Why not, or why |
|---|---|
| cargo-nextest | It would run the Rust tests side by side, and nothing else. It is one more tool to build on a fresh machine, and the drills take turns by a mutex, which a process for each test defeats |
| Everything at once, at one priority | The simulations make over 200 threads that never sleep. A drill that counts slots would then depend on luck |
| Cores set aside for the tests with clocks | Those cores idle for most of the time, and for good once those tests have ended |
| **Lanes, with `SCHED_IDLE` for what no clock affects** | A waking thread takes the core at once, and no core idles. `nice 19` is not enough, since a node's API threads lower their own priority |

The steps are data, in `xtask/steps.toml`. Each test program is a step that is found by itself, and `build` fails if Cargo has built one that no step runs.
With under 16 cores the steps run one at a time, the quick ones first, so two cores and 24 GB still do.

## Measured

One run on 16 of 32 shared cores, at `nice 10`, with a load average of 30 to 50 and the dependencies already built. Three steps with clocks ran at a time. All passed, in 8 min 28 s.
It left out the simulations, the models, the planted bugs and cargo-deny.

| Step | Time | Processor |
|---|---|---|
| `clippy`, and then `build` | 0:24, 1:37 | 87 s, 790 s |
| `traces` | 4:07 | 876 s |
| `bridge`, `sdk` | 3:23, 2:00 | 187 s, 194 s |
| `lab/drills` | 2:23 | Little |
| `outside`, `blackbox`, `store/faults`, `cli/user` | 1:18, 1:00, 0:39, 0:26 | 130 s, 32 s, 50 s, 37 s |
| The other thirty with clocks | Under 0:17 each | |

The first whole run, from an empty build folder, took 18 min 51 s on 32 cores that other work kept at a load average of about 400. Four steps failed, on changes that had just landed.
Its steps used 12,400 s of processor, which is 6.5 minutes of 32 cores. The most went to `spec` (2,700 s), `lab/sim` (1,400 s), `build` (1,350 s), `lab/catching_up` (1,200 s) and `planted` (1,000 s).
`lab/sim` and `lab/catching_up` ended last, and take up to 3.8 and 5.3 GB. A run on an idle machine, and one on two cores, had not been timed when this was written.

## What went wrong

- *`cargo xtask` can be trusted to see a stale lock file.* It mends the file as it builds itself, before any `--locked` step looks. `.ci/run` now asks first.
- `npm test` rebuilt the SDK while the bridge's tests were importing it. Building and testing are now separate scripts.
- A step that is cut short left Java and nodes behind. Each step now has a process group, whose first member kills it when a pipe from xtask closes. That holds even if xtask is killed.
