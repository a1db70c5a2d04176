# Each clause switched off

**The problem.** The rules had gathered clauses one late seed at a time. Which are still needed? Commit c44c568 has a switch for each of 28, in `K_OFF`. Each was off in turn, with 40 validators at light load.

The first five columns are p99 waits in seconds: a third down, the same with 5% loss, `snare`, `sabotage`, and `sabotage` with another third slow. The last two count late recoveries: of 100 with crashes on links of 1.9 s,
and of 24 with Byzantine validators on uneven slow links. These are one to three short runs each, so differences of a tenth are chance.

| Off | Down | Lossy | `snare` | `sabotage` | Slow third | Crash | Byzantine |
|---|---|---|---|---|---|---|---|
| **Nothing** | 1.9 | 3.6 | 6.0 | 9.6 | 76.6 | 1 | 4 |
| L2 Tell the coming leaders | 1.9 | 3.6 | 6.0 | 9.1 | 101.4 | 1 | 5 |
| L3 The wait after a skip | 1.8 | 3.3 | 7.6 | 7.5 | 256.2 | 0 | 5 |
| L3 Wariness | 1.9 | 3.6 | 6.0 | 8.9 | unpaid | 1 | 4 |
| L3 A small block after a slow skip | 1.9 | 3.6 | 6.0 | 9.6 | 76.6 | 4 | 4 |
| L5 The promise | 1.9 | 3.6 | 6.0 | 9.3 | 70.3 | 1 | 3 |
| L6 Answer a repeat | 1.9 | 4.1 | 6.0 | 8.9 | 76.6 | 2 | 6 |
| L6 Collectors pass a certificate on | 1.9 | 3.9 | 11.9 | 17.6 | 83.2 | 1 | 4 |
| L6 A call voids skip votes | 1.9 | 3.8 | 6.0 | 9.6 | 77.2 | 1 | 4 |
| L7 Repeat the header | 1.9 | 4.1 | 6.0 | 9.6 | 76.6 | 16 | 7 |
| L7 Repeat to the sample | 2.0 | 4.3 | unpaid | 11.7 | 77.8 | 1 | 9 |
| L7 Repeat the vote for a run | 1.9 | 3.5 | 6.0 | 9.6 | 76.6 | 1 | 4 |
| L8 Skip when barred | 1.9 | 3.6 | 6.1 | 9.4 | 70.7 | 1 | 4 |
| L8 Time to fetch | 1.9 | 4.0 | 5.9 | 17.4 | 79.6 | 6 | 6 |
| L8 Time for the body | 1.9 | 3.4 | 6.0 | 6.7 | 72.6 | 1 | 4 |
| L8 Time to execute | 1.9 | 3.8 | 6.1 | 9.0 | 86.5 | 1 | 3 |
| L9 Skip the absent | 2.8 | 5.0 | 6.0 | 9.7 | 77.2 | 26 | 1 |
| L9 Runs | 2.3 | 4.0 | 6.0 | 8.9 | 71.2 | 11 | 6 |
| L9 A whole run when far behind | 1.9 | 3.6 | 6.0 | 9.6 | 76.6 | 8 | 3 |
| L9 A starter's question marks it absent | 1.9 | 3.6 | 6.0 | 9.4 | 71.9 | 1 | 4 |
| L10 Probe ahead | 1.9 | 3.6 | 6.0 | 9.3 | 85.8 | 5 | 6 |
| L10 An unanswered probe counts | 1.9 | 3.7 | 6.0 | 9.6 | 70.9 | 11 | 6 |
| L11 Strikes | 1.9 | 3.6 | 6.0 | 9.6 | unpaid | 1 | 4 |
| L11 Six for an overdue round | 1.9 | 3.6 | 6.0 | 9.6 | 145.7 | 1 | 4 |
| L12 Ask the sample in a slow round | 1.9 | 3.6 | 6.0 | 9.6 | 76.6 | 1 | 4 |

Those that showed nothing here had a run of their own.

| Clause | Without it | |
|---|---|---|
| Repeat the vote for a run | 2 late of 240, for 3 | **Deleted** |
| A starter's question marks it absent | The same in waves of restarts, and in 60 needed restarts | **Deleted,** with an input of the rules. It had also been a lever for the audit's halt |
| Ask the sample in a slow round | The same. Among 1,200 a sample is no quorum anyway | **Deleted** |
| Skip when barred | 26 s whenever everyone restarts on slow links | Kept |
| A call voids skip votes | 2 of 60 take 39 s after a split | Kept |
| Dating back; large blocks on slow links | At the peak on links of 1.9 s, 81 and 88 s, for 21 | Kept |
| The rule on dates | [29 s at the peak, for 18](79-room-under-attack.md) | Kept |
| Tell the leaders; the promise | Nothing that we can measure | Kept: step 2 of [the argument](../docs/protocol/liveness.md#why-an-honest-round-succeeds) needs them |
| Time for the body, and to execute | No worse, even on slow processors. `sabotage` falls to 6.7 s without the first | Kept: step 4 needs them, and on real hosts 1 MB takes a second |
| A clock that is behind holds nobody up | The same with clocks a second off | Kept on the argument alone: without it, a clock that is set back stops a validator's skip votes |

**A surprise.** Without L9, Byzantine leaders on uneven links do better for us: 1 late of 24, for 4. The colluders' quick answers make honest leaders look absent. With crashes it is 26 of 100, for 1, so L9 stays.
