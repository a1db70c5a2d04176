# B74. On a starved core, shards kept pings, votes and certificates waiting for seconds

**Seen.** The story `backlog` once had nothing final for 35.5 s, on cores that other work kept full. That run's traces were not kept. Five more runs, some of them shortened, had 6 to 15 s before this fix.

**Cause.** In those runs most lost rounds had a live leader, whom L9 took to be absent. A tenth of the pings to a coming leader were read after over a second, and of the others' after 0.2 to 0.5 s.
A count of steps showed core threads that got a hundredth of a processor. For up to two seconds they read shards, and transfers in their turns, and not one signed message. That lane was the only one in credit that could be passed and had no turns.

**Fix.** It has turns like the lanes after it. [B73](B73-repeats-for-a-busy-leader.md) and the second fix of [B59](B59-blocks-too-large-for-their-leader.md) come from the same search.
Two shortened runs then had 6.9 and 7.9 s at most with nothing final, and the whole story 7.1 s, with seed 4 on full cores. Other work on the machine varied too much to call that a gain, and the pings to coming leaders were no quicker.

The drill `overload` was run with seed 21 on four cores that other work also used. Before these three changes it paid 112,499 of 345,000 and missed 7 slots. With them, two runs paid 246,703 and 202,855, and missed 4 each.
All three kept promise 5, and broke `inclusion` and `not_lost`.

**Test.** `signed_messages_get_a_tenth_of_the_time_beside_shards_and_no_more`, in `replica/src/inbox/tests.rs`.

**Cost.** Forged certificates can take a tenth of the time while shards wait, where they took none.

**Left.** A coming leader with a sixteenth of a core still reads a tenth of its pings after about a second. One step that cuts a block or forgets a round's transfers takes it half a second, and a round's transfers share its socket with the pings.
L9 takes any leader that is slower than two hops for absent, and votes to skip it stay counted for up to eight rounds. So live leaders are still skipped on such hosts. The 35.5 s did not come back, with the fix or without.

**Not taken.** With the workers five steps nicer, the slowest hundredth of ordinary pings took 0.4 s for 1.5 s, in one pair of runs. But the longest time with nothing final hardly moved, there or in a second pair,
and clients' requests would gain on the execution of blocks.

**Attacked.** With 399 forged certificates waiting and the clock running, no shard waits for more than one: `as_the_clock_runs_a_shard_waits_for_one_forged_certificate_at_most`.

A second attack ran the story `backlog` with seed 1, on a busy machine. Every promise that it checks held, with 8.6 s at most with nothing final.

**Found by** the story `backlog`, in the check of the promises.
