# B37. A start after a long stretch without finality takes time by its square

**How it shows.** A validator restarts with hours of blocks that are justified and not final. At 1f00fe2, with empty blocks and the release build, its next block was final after 11 s for one hour of them,
48 s for two and 242 s for four. With the same blocks final it took 0.6 s at most. A new archive passed 14,400 such blocks in 199 s, and had not passed 28,800 after 15 minutes.
Clients also wait about a thirtieth of the stretch's length ([entry 73](73-an-hour-without-finality.md)).

**Cause.** Blocks that are not final all stay in the tree, and are executed again one at a time. Each result calls for a review, which walks the whole tree several times: in `justify`, `evict` and `needed_states`, among others.
That is by reading. No profile was made.

**Fix, for the square.** `chain/tree.rs` sorts the blocks into classes as they change: open, executed, whole and so on. A review asks for a class, and walks no run of blocks.
Each answer is meant to be what the walk gave, and the check of invariants compares the classes with the blocks. Certificates with a finalize vote have an index too.

**Test.** `b37_the_work_for_each_block_...`, in `replica/tests/sync/slow.rs`, counts how often a block is looked at while a follower fetches a stretch, starts on it, and reports it.
A start looks 91 times for each of 600 blocks, and 86 times for each of 28,800.

A real validator with 28,800 empty blocks that were not final had its next one final 9.7 s after its start, in one run of the unoptimized build on a busy machine.
The lab's `outages/bare` gives the same waits as before.

**Cost.** Each unfinalized block is in about four sets, and every change to one sorts its neighbours again. Once a round, the set of stored blocks and the pool's renewal still pass over the stretch, and so does each finalization until it is reported.

**Attacked.** An independent attack put the old walks back beside the classes, and compared them at each step of 600 random scenarios: the head, the blocks shown to the rules, those that are whole or ready to execute,
the finalize certificates in the index, and the bodies to fetch. None differed. `is_kept` reads the same set as before. By reading, `needed_states` still walks a run of evicted blocks while a deep branch is executed again.

## A start no longer executes the stretch

With full blocks, executing a stretch again takes about a thirtieth of its length, so ten minutes of them used up five slots.

**Fix.** Only valid blocks are stored. So `chain/leaping.rs` takes all but the newest eight for evicted, as they were before the start, and one job adds up their bodies as `load_state` does for final ones.
That still reads them all. So after every 240 MB of evicted bodies a node saves a *foothold,* the state of its head's parent (`store/src/footholds.rs`), and the job begins at the newest that it can use.

Nothing is taken on trust. A foothold and the sum are each held to their header's root. A foothold that is torn or wrong is passed over, and if the job fails, each block is executed as before.
No report or answer comes from either, and a snapshot removes the footholds below it. The spec needed no change: the state is `rooted`, like a snapshot's.

A stretch may also have become final, and not yet be reported. A starter then waited for all of it, since the rules were told that the head was about to rise. A final block below the head no longer counts as that.

| One real validator with 400,000 wallets, release build, a busy machine, bodies in the page cache. One run each | At fa403f5 | Now |
|---|---|---|
| An hour at 3,000 transfers a second, 68 MB of it after the last foothold: until its next block is justified | Not run | 1.5 s |
| Eight hours at 150 transfers a second, 75 MB of it after the last foothold | Not run | 3.7 s |
| The first store once that hour is final, with 2,900 blocks or more to report: until a new block is final | 159 s | Under 5 s |

**Tests.** `b37_a_needed_starter_votes_within_five_slots_...`, in `replica/tests/cluster/starters.rs`, has both cases, and each failed without its part of the fix. `b37_a_start_executes_only_the_newest_...` counts jobs and reads,
and failed without the leap and without footholds. `b37_a_start_whose_leap_fails_...` has the way back. The store's `a_foothold_spares_bodies_...` cuts the power at each write, and spoils both footholds.
The spec accepted the traces of a simulated stretch with a power cut, an old disk and a leap in each of three validators. CI replays `spec/replay/leaping.json`, which has two.
150 random simulations of kills and power cuts during a stretch, with some 2,100 leaps, kept every promise.

**Cost.** While nothing is final, up to a tenth more is written, and two states lie on the disk, of 19 MB each with 400,000 accounts. A start no longer reads every body of the stretch, so rot in one shows only when it becomes final.
Headers and certificates are still all read. A store from an earlier release has no foothold at its first start.

**Still open.** When the stretch becomes final, each evicted block is executed again, and clients wait for that. The validator above reported 24 blocks a second, and voted meanwhile.
A report needs the block's own state and the ids of its transfers, and the index needs those too. Saving each block's changes would spare neither the hashing nor the index, and was not tried.
`known_b37_clients_wait_...` counts the jobs.

**The leap, attacked.** An independent attack held the job back while a part of the stretch became final and was pruned, or all of it, or a rival branch, while a snapshot passed over it, and while a fork was proved.
No report was wrong (`b37_a_leap_that_ends_late_changes_no_answer`). By reading, only a block that was executed and found valid is ever stored above the root, and a foothold of another branch fails its header's root.

It found one way to bring the wait back. A colluder shows the starter a certificate that it had hidden, of a block deep in the stretch. To execute that block takes all before it, and the rules were told meanwhile that the head was about to rise.
Now blocks below the head's parent count for that only while one above the head waits. `b37_a_hidden_block_deep_in_the_stretch_does_not_keep_a_needed_starter_out` failed without this.
The work itself is left, for any node that is shown such a block: one worker executes the stretch again, and each review walks what remains of it.

**Found by** the audit of earlier suspicions, at 1f00fe2. Its authors had seen it in [entry 73](73-an-hour-without-finality.md).
