# B65: A request was given up to twice the room that it announced, and could be told `busy` for that

**How it showed.** `the_headers_of_a_batch_take_no_room` failed in 4 runs of 360 on busy cores. A batch of 900 kB was told that buffers of 1 MB were full.

**Cause.** A body's room doubled as it arrived, up to the route's limit, which there was all of the buffers. Any answer that was not yet dropped then left too little.

**Fix.** It grows no further than the announced length. It is still charged only as it arrives.

**Test.** `a_body_takes_no_more_room_than_it_announces`. The older test is unchanged.

**Cost.** None.

**Attacked.** An independent attack read it, for a body with no length and for one that announces too much. Both are still held to the route's limit.

**Found by** the tests, of which one failed now and then.
