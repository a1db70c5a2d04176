# 513. What the whole suite found once lanes were the only path

## B1486: a needed newcomer could not vote for 3.8 s

**How it showed.** In `b502_…` one of four validators is down and another changes its key. With 2 seeds of 24 the newcomer voted for its epoch's first block after 3.8 s, where the bound is 0.3.

**Cause.** The block cited a batch from before the newcomer sat. A lane's key comes only from its packer, so a batch of the validator that has just left can never be checked. The round was skipped after 0.7 s, before the body is fetched at 0.8 s, and the next leader cited the same batch.
A validator that has just sat does not complain for a slot, so nobody pushed a body until then. That the batch was the leaver's is inferred from the timing: traces do not name batches.

**A wrong guess** was a lost greeting, since an earlier build waited 2,010 ms, which is one period of greetings.

| Option | Verdict |
|---|---|
| Push bodies in the epoch's first rounds | Skipped rounds would use those up, and pay no batch |
| Push while any older batch can be cited | 15 blocks, for the rare batch that four blocks with room leave out |
| **Push the first four blocks after a validator has joined** | All 24 seeds keep the bound |

Not measured: what four pushed bodies cost among 1,200 at the peak.

## B1487: greetings were answered without limit

A packer answered every greeting. In seed 66 of `a_clock_that_jumps_back…`, a liar that answers each answer drew over 278 kB of replies from each honest validator before the load began.
A packer now answers a peer 16 times in a slot, and 8 at once. An honest one greets at most 12 times. In that run a validator's uplink fell from 1.99 to 0.08 Mbit/s.
