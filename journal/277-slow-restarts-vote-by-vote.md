# The slow restarts, vote by vote

In [run 15](109-the-promises-run-by-run.md#run-15-traced), `slow_restarts` and `slow_restarts_rebooted` each had over 20 s with nothing final. Five of seven validators are up, on links of 1.9 s.
Those records are gone, so both were played again with the same seed at 939c4fe3, and their traces kept. The leaders differ from run to run. The clients were at most 0.5 s late and the relay 0.15 s, so the check is not the cause.

## All five restart: 19.7 s

This is [B162](B162-a-finalize-vote-barred-by-a-skip.md), with wary leaders. It was just in time, where run 15 had 21.1 s.

| Seconds | What happened |
|---|---|
| Before | Rounds 29 and 30 are skipped, and block 29 is justified all the same. Block 31 is proposed on 28, and all are killed |
| 0.5 | That proposal reaches them while they start. It passes over a justified block, which by L3 makes them wary |
| 3.4 to 3.9 | They resume in round 31. Their marks bar the vote to finalize 29 |
| 5.8 | Block 29 is held, and would have been final a hop later. Round 31 is skipped |
| 10.0 | The wary leader has waited two hops. It proposes 948 transfers, which take two hops in shards |
| 13.9 to 19.7 | The justify, keep and finalize votes take a hop each |

A validator that did not turn wary from a block that came before it may sign would save about 6 s here.

## One reboots: 22.2 s

This is [B79](B79-a-quick-reboot-on-slow-links.md).

| Seconds | What happened |
|---|---|
| 0 | v0 reboots, just after its vote to justify 68 |
| 4.1 | It resumes in round 69, and may neither finalize 68 nor justify 69. So that round cannot succeed. Four have now voted to skip it |
| 10.4 | The fifth, which leads the round, votes to skip it only now. The others' votes had had time to reach it by 6.0 s |
| 12.4 | The round is skipped, and block 71 is proposed at 12.7 s |
| 22.2 | It is final, five hops later |

A hurried validator that voted to skip as soon as only its own vote was lacking would save about 4.4 s here. Both savings are read from the traces, and were not tried for this entry.

## Afterwards

With the voting rules of dbc54feb, which skip such a round sooner, both stories held in one run each, on busy cores. The longest waits were 17.9 s and 19.7 s, so little is to spare.
