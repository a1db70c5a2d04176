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

**Still open.** A start executes every block of the stretch again, and so does its finalization if the results were evicted. With full blocks each takes a thirtieth of the stretch, so ten minutes of them use up five slots.
That needs the state of a justified block on the disk, and each block's changes beside it. Neither has been tried. `known_b37_a_start_executes_every_block_...` counts the jobs.

**Attacked.** An independent attack put the old walks back beside the classes, and compared them at each step of 600 random scenarios: the head, the blocks shown to the rules, those that are whole or ready to execute,
the finalize certificates in the index, and the bodies to fetch. None differed. `is_kept` reads the same set as before. By reading, `needed_states` still walks a run of evicted blocks while a deep branch is executed again.
