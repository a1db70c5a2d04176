# One core for the node and the simulator

*First written on 2027-01-04, in c7ba257.*

**The problem.** The simulator must run the production logic, and the bugs that matter sit between the parts: a vote sent
before a sync, a snapshot taken while a block executes. A pure consensus crate alone would leave all of that in async
glue that no seed can replay.

**Options.** These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Pure voting rules, and async tasks for the rest | Catching up, shards and the pool would need a second, simulated copy |
| Async throughout, on a deterministic runtime | Every library must then go through that runtime, and 1,200 nodes with real sockets' worth of tasks are slow |
| One state machine, `Replica`, with jobs and writes as values | Chosen |

**What follows from it.**

- Slow work (signatures, erasure coding, reading history) is a `Job`: a function of what it holds. The node runs it on a
  worker, and the simulator charges virtual time for it.
- Writes are batches, one outstanding at a time. What must wait for a sync (S6, S7) is queued beside its batch. A slow
  disk gets bigger batches, not a longer queue.
- The signer is the exception, and syncs in line. It stalls the core for one small `fdatasync`, twice a slot. In return
  there is no state in which a signature exists and its record does not.
- The account state is a persistent tree, so a job, the API and each unfinalized block hold their own version with no lock.
- Adversaries wrap the same `Machine` trait from outside, so the `tessel` program contains none.

**A trap that the specification caught before any code ran.** Justify votes do not wait for the block's sync. So if
everyone loses power, a certificate can exist for a block that nobody has. The first draft had stewards stay absent until
they held the highest certificate's block, and would have raised a restarted validator's source mark to it. Either
stops the chain for ever. Both now go only as far as a block that is kept.
