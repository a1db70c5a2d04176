# B19. A follower with an empty or old disk answered from the past, on one upstream's word

**How it showed.** One upstream was cut off or lied, and the other was slower or paused. The follower said `running`, with balances from before a receipt that it had given.
It also asked only one random upstream in a slot, so dead ones kept it `starting`.

**Cause.** The first status ended the start. But an upstream that is cut off does not know it.

**Fix.** `sync/upstreams.rs`. A follower asks all its upstreams twice a second, until one names a later final block than any did at first. All must have answered, or it must have
a final block that by its clock was made after its start. One that is cut off then vouches for nothing whatever the clock says, and a dead one holds nothing up.

**What was not enough.** Waiting a slot for the other upstreams fails if the one that is well is paused for longer. The clock alone fails when a restored machine's clock is old too.

**Left.** A follower all of whose upstreams lie can be shown old blocks as new. Only its clock could tell, and a follower whose clock was ahead would then never start.

**Tests.** `sync`'s `upstreams`, and the model `Upstreams`. On real nodes, `blackbox/edges/follower_answers_from_the_past.py` and the story `stale_upstream`.

**Cost.** A follower answers a block or two later, and not at all if it starts during a stall. With a dead upstream and a clock that is ahead, it waits as long as the clock is ahead, and says so.
