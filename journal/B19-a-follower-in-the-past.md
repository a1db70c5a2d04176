# B19. A follower with an empty or old disk answered from the past, on one upstream's word

**How it showed.** One upstream was cut off or lied, and the other was slower or paused. The follower said `running`, with balances from before a receipt that it had given.
It also asked only one random upstream in a slot, so dead ones kept it `starting`.

**Cause.** The first status ended the start. But an upstream that is cut off does not know it.

**Fix.** `sync/upstreams.rs`. A follower asks all its upstreams twice a second, until one names a later final block than any did at first. It must also have
a final block that by its clock was made after its start, or else all must have answered and got further in five slots. So a dead one holds nothing up.

**What was not enough.** Waiting a slot for the other upstreams fails if the one that is well is paused for longer. The clock alone fails when a restored machine's clock is old too.

**Left.** A follower with a lying upstream, and none that is well, can be shown old blocks as new. Only its clock could tell, and a follower whose clock was ahead would then never start.
`known_b19_upstreams_that_keep_showing_old_blocks_are_believed_in_the_end` shows it.

**Tests.** `sync`'s `upstreams`, and the model `Upstreams`. On real nodes, `blackbox/edges/follower_answers_from_the_past.py` and the story `stale_upstream`.

**Cost.** A follower answers a block or two later, and not at all if it starts during a stall. If its clock is ahead it waits as long as that, but five slots at most while all its upstreams answer, and says so.

**Attacked.** An independent attack broke the first fix with nobody lying. That took one step by an upstream for enough, if all had answered. But an upstream that is cut off takes a step when it finds a neighbour
that was cut off a little later. On real nodes the follower then answered from height 5, when 17 had been final before its start (`blackbox/edges/upstream_gains_old_blocks.py`).
The clock now decides first. The five slots are for a clock that is ahead, and are no proof: upstreams that gain old blocks in five separate slots still mislead, and so does one such step if the clock is behind.
`an_upstream_that_is_cut_off_does_not_vouch_by_gaining_old_blocks` fails without the change, and so does the model. `follower_answers_from_the_past.py` and `stale_upstream` held under the first fix.
