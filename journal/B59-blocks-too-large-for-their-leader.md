# B59. A slow leader cut blocks that could not be made or executed in time

**Seen.** With a backlog on slow processors, round after round was skipped, and the few blocks that got through held five transfers.

**Cause.** A leader filled all the room that the rules gave it. The timer allows a slot for executing a block and little for making it, and grows only after eight lost rounds.

**Fix, in part.** A leader cuts what it has lately executed in a slot, or in a quarter or an eighth of one after one or more lost rounds, and at least 50 kB. The quickest of its last three blocks
of 25 kB or more counts, so one pause does not. No rule changes.

Seven validators were simulated on processors 20 times slower, with a partition of 10 s at 2,000 transfers a second, on seeds 1 to 3. Without the fix, each run broke promise 5,
with 22 to 41 s between receipts. With its first form, which allowed half a slot, none did, and the longest gaps, partition included, were 14 to 19 s.

**Test.** `slow_leaders_cut_blocks_that_can_be_executed_in_time`, in `lab/tests/audits.rs`.

**Cost.** A slow leader pays fewer in a block: those runs paid 14,859, 25,205 and 26,224, for 13,177, 27,084 and 19,656. Those are of the first form too. Where 1 MB takes under 0.5 s, blocks of up to 1 MB are not bound.

**A second cause.** On processors 40 times slower even a small block was late, since its job waited for a batch of transfers that took a second to check. Those checks were urgent jobs. They now run in the background,
so one worker is always free for blocks. The simulator has one worker for urgent jobs, and so always showed this. A real node did only with two workers, of which one had a background job.

| The partition above, on seeds 1 to 4 and 9 | Paid | Runs that broke promise 5 |
|---|---|---|
| 20 times slower: before, and after | 7,068 to 26,661, and 19,543 to 49,174 | 0, and 0 |
| 40 times slower | 2,804 to 5,544, and 11,370 to 20,325 | 2, and 0 |

`very_slow_leaders_do_not_wait_for_transfers_to_be_checked` and `slow_leaders_that_lose_no_rounds_keep_no_transfer_waiting` show it. The cost is that on a node with two workers, transfers and history take turns at one.

**A leader that had timed no block** had no bound, and after a quiet time no leader has timed one. On processors 80 times slower, the first block of a backlog held every worker for 16 s, and nothing was final for 22 s.
Such a leader now takes 250 kB for a slot's worth, or twice its own largest block, so that a chain of one validator still fills its blocks. At 80 and 160 times slower, four runs of six broke promise 5 before, and none of eight does now.
`leaders_that_have_timed_no_block_do_not_begin_with_a_full_one` shows it. A burst after a quiet time may take a block more.

**Left.** Where a full block takes well over a slot, lasting overload breaks `inclusion` and `not_lost`, since such a block is either lost or not made,
and only full blocks excuse a wait. That was seen at 32, 48 and 80 times slower, with three to six times the load that was paid: `known_b59_transfers_wait_for_over_15_slots_behind_blocks_that_are_not_full`.
No size of block mends that, since the processors cannot pay what was accepted. Nodes now [refuse early](375-refusing-early.md), but only two slots into an overload, and never in a stall.
What they take until then can be more than five short blocks hold. On the partition above, about one seed in five shows that, whatever the timers.
Refusing a slot sooner, holding half as much, counting the limit in blocks, and keeping it on all the time were each tried on 15 seeds, and each still failed on at least two.

**Attacked.** The first form came with a check that took a leader's word for when its block was full. An independent attack restored the older check, and found that the fix then broke promises which held without it.
Seven validators were simulated on processors 12 times slower, at 5,000 transfers a second for 80 s, with seed 1:

| A block may take, if no round was lost | Paid | Broken |
|---|---|---|
| Any time, as before the fix | 173,388 | Nothing |
| Half a slot | 108,887 | `inclusion` and `not_lost` |
| A slot, as now | 151,610 | Nothing |

`leaders_fill_their_blocks_if_those_can_be_executed_in_time` has a smaller case. No way was found to keep a leader's blocks small for good: one quick block of anyone's, of the least size, ends it.

The first 250 kB were attacked later, by reading only. Every validator that executes such a block times it, so the bound ends with the first honest one, and colluders cannot prolong it.

**With parts and lean timers,** `slow_leaders_cut_blocks_that_can_be_executed_in_time` and `leaders_fill_their_blocks_if_those_can_be_executed_in_time` broke `not_lost`. On seeds 1 to 8 of each, five runs of 16 did, and none at 1aeeb25c.
One run lost 8 rounds of 27, and each loss shrank its leader's next blocks. Now a validator that needs over a second for 1 MB spreads no parts, and on quick links a lost block of up to 250 kB shrinks nothing.
Both tests pass unchanged. **One of the 16 still fails:** the first test's scenario with seed 2. It is not traced.
At 0ea90fe0 that seed passes, and of seeds 1 to 16, 4 and 15 fail. Which seeds fail changes with any timing, so `known_b59_slow_leaders_leave_accepted_transfers_unpaid` uses a lasting overload. With [fewer copies](408-an-overload-that-feeds-itself.md) that passes on six seeds of six, and is now `b59_slow_leaders_pay_what_was_accepted_in_an_overload`.
At 65afbc39, of seeds 2 to 11 only 6 fails: `known_b59_slow_leaders_leave_out_what_was_accepted_in_a_partition_with_seed_6`.

**Blocks of a whole slot are lost while they are being made.** Coding, hashing and rebuilding one takes a sixth of the time that executing does, and the timer does not stand still for that. On processors 80 times slower two rounds in three are lost.
Blocks of three quarters of a slot were tried. Five runs there paid 34,500 on average, for 24,600, and none broke `inclusion`, where four do. Half a slot paid more still, but then no block is full on processors 12 times slower.
That was built together with [B245](B245-a-thin-link-after-a-stall.md)'s smaller blocks, and left out with them. It did not make `not_lost` rarer on the partition above. Try it by itself.

**Found by** the audit of overload, at 1f00fe2.

**With lanes,** signatures are checked outside the rounds, and all three expected failures kept every promise. `not_lost` now breaks at 2,000 a second on processors 80 times slower, and `inclusion` at 1,500 on processors 320 times slower, so the two that remain use those.
