# 530. Tests that failed by chance

2027-01-10. CI failed in `a_validator_that_the_chain_needs_moves_with_its_history`, and its message was not kept.

**The cause was a race, and not a slow machine,** which was the first guess. The step had ended after 172 s, and a wait gives up after 180 s, so an assertion had failed.
The test kills a validator at height 2, and requires a vote in the history that it exports. Since [entry 423](423-a-new-chains-rules.md), block 2 often closes epoch 0, and a record starts afresh with each epoch.
A script of the same commands exported a history with no vote in 7 of 80 runs. The move itself succeeded in all 80, so the product was right. [The test](changed-tests/by-chance.md) now waits for blocks of its epoch.

A failed step's panics are now repeated in the summary, which is the part of CI's output that is kept.

## The same kind elsewhere

The suites of real processes were run on four cores, beside a compiler or simulations of the same priority.

| Suite | Runs | Failures |
|---|---|---|
| Seven tests of the command line that begin at the first handover | 30 each | None |
| `cli/user`, with 20 and with 40 tests at a time | 2 | One, B1502 |
| The same with 32 at a time and nothing beside it, once that was mended | 1 | None |
| The node's programs, with 24 at a time, and three of them with 64 | 1 and 1 | None |
| `lab/drills` | 1 | None |
| `node/api`, `node/cluster` and `node/last_copies`, at a load of about 40 for each core | 1 | Three, which are [mended](changed-tests/by-chance.md) |

So few runs cannot show a failure of one in ten. The SDK's, the bridge's and Python's suites were not tried.

**B1502. A question failed at a node that was catching up for 50 ms.** A starved lone validator lost ten rounds, and said `catching_up` until it had reported the next block. `tessel balance` asked just then, and exited 1.
It asked again only if it had several nodes. Any test that reads a balance could have failed so, and any user's script. `balance`, `history`, `receipt`, `checkpoint` and the other questions with a `--timeout` now ask again for up to 10 s.
To retry in the tests alone was the other option. It would have left the fault to users.

**Scheduling needed no change.** Simulations and model checks already run under `SCHED_IDLE`, so they make up most of CI's load of several hundred, and yield to any real process.
Ports are leased between processes, and no collision was seen.

**B1501. The checker blamed a node that was right,** in `explore`'s seed 8,820,139 ([entry 520](520-a-second-reading-of-the-lanes.md)). A power cut had come between a block's write and its report, and the checker took the last report for the node's tip.
After a start with no report yet, the tip may now be as high as the parent of the node's next report. The seed passes. A doctored record shows that the refusal is still blamed with no restart, or if that block was reported later.
