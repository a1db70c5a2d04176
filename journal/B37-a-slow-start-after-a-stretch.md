# B37. A start after a long stretch without finality takes time by its square

**How it shows.** A validator restarts with hours of blocks that are justified and not final. At 1f00fe2, with empty blocks and the release build, its next block was final after 11 s for one hour of them,
48 s for two and 242 s for four. With the same blocks final it took 0.6 s at most. A new archive passed 14,400 such blocks in 199 s, and had not passed 28,800 after 15 minutes.
Clients also wait about a thirtieth of the stretch's length ([entry 73](73-an-hour-without-finality.md)).

**Cause.** Blocks that are not final all stay in the tree, and are executed again one at a time. Each result calls for a review, which walks the whole tree several times: in `justify`, `evict` and `needed_states`, among others.
That is by reading. No profile was made.

**Tried.** Nothing yet. One job could replay a run of stored blocks, and the tree could keep its head and the next block to execute instead of searching for them.

**Test.** `known_b37_a_start_takes_time_by_the_square_of_a_stretch_without_finality`, in `replica/tests/sync/slow.rs`. Nothing counts those walks, so it goes by the clock, prints what it saw and passes either way.
In one run a start took 57 ms after 300 blocks, and 1.1 s after 1,200.
