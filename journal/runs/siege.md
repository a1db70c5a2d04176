# Keeping a validator from what it needs

What 399 colluders can do to one real validator of 1,200. "Before" is the first attack, on 4ad34a8. "Now" is one run of each command, on three cores of a busy machine, with the
inbox of [entry 75](../75-a-core-thread-that-takes-time.md) and before the fetching of [entry 74](../74-trusted-checkpoints.md). A time to catch up is the median of five.

| Case | Before | Now | Target | Command |
|---|---|---|---|---|
| A junk vote from each, 300 blocks behind | 166 s, with a step of 158 s | 0.72 s, and 0.63 s with no attack. The longest step 3 ms | As with no attack; 50 ms | `cargo xtask siege junk-votes` |
| They park the longest messages, 93 Mbit/s | Never catches up | 0.52 s, and 0.66 s with no attack | Twice no attack | `cargo xtask siege parking` |
| They spend their credit together: a shard's wait | 15 s | 5 ms, and 4 ms behind a forged certificate from each | 0.5 s | `cargo xtask siege credit` |
| 399 silent names, 30 blocks from a start | An hour, calculated | 0.47 s, and 0.50 s with none | No delay | `cargo xtask siege names` |
| A name that leads to a bystander | 96 MB for 61 kB | 30 kB for 71 kB | Nothing long | `cargo xtask siege bystander` |
| They crowd every peer's history: 2 MB on `world` | 118 s | 0.55 s | 4 s | `cargo xtask siege crowding` |
| Needed validators are 20 minutes behind on 1.9 s links | 36 to 50 s in the prototypes | See [entry 74](../74-trusted-checkpoints.md#far-behind) | Five slots | `tessel-lab sim scenarios/outages/far-behind`, `cargo xtask siege far-behind` |
| 399 restart together at the peak, on real hosts | Half vote after 14 to 21 s; a p99 wait of 5 to 27 s | **Missed,** and [far worse on slower hosts](README.md#with-four-blocks-in-a-slot). At best the last voted after 20.5 s. The p99 wait was 4.3 s. That is [run 21](README.md#with-rounds), on d4218b5 | 15 s; 5 s | `full-crash` as [a drill on many hosts](../../docs/develop/testing.md#a-drill-on-many-hosts) |

Run again at d2da58e, with one more check of the store, the first six rows were all met, with 1.09 s for the crowded 2 MB. [One of the rows for a node that is far behind](../83-overloaded-hosts.md#duplicates) was not, and is mended.
[Entry 98](../98-congestion-control.md#measured) has those rows under congestion control.

## Lines

In the production crates, without the files of tests, by `git show --numstat`. Starting from a trusted checkpoint and the later work on fetching are not counted.

| | Deleted | Added |
|---|---|---|
| Pieces in place of long messages, and the small mends: the transport | 808 | 449 |
| The same: the other crates | 1,556 | 1,784 |
| The inbox for both hosts, its lanes, and the ration | 170 | 255 |

The first two rows are 6a895a1, 6e15c6a, 16cccc0, 790380e, 565a13d, dea0817, 4265909 and 02e987d.
