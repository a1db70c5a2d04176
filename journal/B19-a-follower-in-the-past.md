# B19. A follower with an empty or old disk answered from the past, on one upstream's word

**How it showed.** One upstream was cut off or lied, and the other was slower or paused. The follower said `running`, with balances from before a receipt that it had given.
It also asked only one random upstream in a slot, so dead ones kept it `starting`.

**Cause.** The first status ended the start. But an upstream that is cut off does not know it.

**Fix.** `sync/upstreams.rs`. A follower asks all its upstreams twice a second, until one names a later final block than any did at first. It must also have
a final block that by its clock was made after its start. A final block from over 3 s in its future shows that its clock is behind, and then nothing counts
until the clock is set, or a later block comes on time. A dead upstream holds nothing up.

**What was not enough.** Waiting a slot for the other upstreams fails if the one that is well is paused for longer. The clock alone fails when a restored machine's clock is old too.
For a while, upstreams that all got further in five slots were believed whatever the clock said, to spare a follower whose clock was ahead. But a replay looks just the same, so that is gone.

**Left.** A follower whose clock is behind, with no upstream that is well, believes old blocks that come in step with that clock, or up to 3 s ahead of it.
`known_b19_a_replay_in_step_with_a_slow_clock_is_believed` shows it. No rule at the follower can mend that. Take a run in which a follower starts at time T with a right clock and
honest upstreams, and so must answer. Start another later, with a clock that shows T, and let its upstreams answer from their stores as those were from T on. Nothing that they
send is signed for the asker, so it gets the same bytes at the same readings of its clock, and does the same. Only validators' signatures on a challenge of the follower's would
tell the two apart. That is a new kind of signed message, which anybody with a node's URL could demand of 401 validators, and it is not built.

**Tests.** `sync`'s `upstreams`, and the model `Upstreams`. On real nodes, `blackbox/edges/follower_answers_from_the_past.py` and the story `stale_upstream`.

**Cost.** A follower answers a block or two later, and not at all if it starts during a stall. If its clock is ahead it waits as long as that, where it waited five slots at most.
If its clock is more than 3 s behind the chain's, it does not answer after a start until that is set. It says so in both cases.

**Attacked.** An independent attack broke the first fix with nobody lying. That took one step by an upstream for enough, if all had answered. But an upstream that is cut off takes a step when it finds a neighbour
that was cut off a little later. On real nodes the follower then answered from height 5, when 17 had been final before its start (`blackbox/edges/upstream_gains_old_blocks.py`).
The clock now decides. `an_upstream_that_is_cut_off_does_not_vouch_by_gaining_old_blocks` fails without that, and so does the model. `follower_answers_from_the_past.py` and `stale_upstream` held under the first fix.
`old_blocks_are_not_believed_however_long_they_keep_coming` and `a_clock_that_is_seen_to_be_behind_vouches_for_nothing` both answered from the past under the second.

A second attack, by reading, looked for a sound follower that waits for ever. A forged first status cannot raise the bar, since its sender is distrusted before the status counts, and each upstream raises it only once.
But a follower with a right clock waits for as long as the chain's own time is behind: [B84](B84-slow-clocks-that-are-put-right.md).
