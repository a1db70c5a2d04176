# Catching up

*First written on 2027-01-04, in d700147.*

Two targets were [missed with 1,200 validators](runs/README.md): finality within 20 s of a heal onto links of 1.9 s
(62 and 75 s), and a p99 wait of 10 s while 399 return (14.6 s). **Neither run was repeated on real hosts.** What follows comes
from the simulator and from small drills on a busy machine. "Before" is fb2a366. Each figure is one run.

## Far behind on slow links

**It did not reproduce at first.** `full-cut-off` recovers in 13.6 s in the simulator. Its 401st validator joins the 400 for the last
40 s of the partition, and they fetch nearly everything from it. So there is a stricter variant, with that validator cut off alone.
A `slowdown` of 12 stands for 100 validators on 8 cores.

**The critical path,** from its traces: three answers of 128 headers, one after another. Each took a round trip and, slowed down,
5 s of certificates, and then 6 s to execute its blocks. The node never took a snapshot: the bodies came with the headers, so it
was never *known* to be more than 128 blocks behind.

**The change** (971216f, de7493d).

- One answer has 512 headers, and bodies only if they are few. So it is cheap to repeat, and one timer replaces the four cases.
- The node then knows what it lacks, and asks many peers at once for disjoint pieces: the snapshot's chunks and the bodies after it.
  It waits for each half as long again as the median answer took.
- Certificates are verified together: 1.06 ms each against 1.50, or 0.80 with equal signers (800 of 1,200, in batches of 16).
- Of the blocks that the snapshot covers it takes one finalize certificate in 16, and still every justifying one. That leaves
  about 370 of 600. A peer could always leave them out, so nothing rested on them.
- A repeated answer is recognized by its last known header, with one read of the store instead of up to 2,000.

| Seconds until every validator has a new final block | Before | After |
|---|---|---|
| `full-cut-off`, seed 1449090678 | 13.6 | 13.6 |
| The same, slowed 12 times | 28.8 | 13.6 |
| The stricter variant, 120 validators, slowed, seed 1 (and 2 to 7) | 35.8 | 18.5 (17.4 to 18.9) |
| The stricter variant, 1,200 validators, slowed, seed 1 (and 2) | 39.3 | 19.4 (19.1) |
| `far-behind` (30 validators, slowed 10 times), seed 1 | 25.0 | 15.4 |
| `far-behind` as a real drill, seed 1 | 15.8 | 13.9 |

The 800 themselves need 13.6 s there. The small drill has processors to spare, and met the promise before too. The run of 19.4 s
first took 22.2: one validator asked for a chunk just as four polls filled its peer's queue, and lost 6 s. Peers now keep room for
pieces. Only that row was measured again afterwards.

**Wrong guesses, and bugs on the way.**

- *That the round trips were all of it.* With two of them and batches, the slowed run of 120 still took 25.8 s, and with fewer
  certificates 25.6. A node that was behind had been taken for the next proposer, and was checking forwarded transfers
  that were long final, in turn with each block. It now ignores them: 17.3 s.
- *That any peer will do for a piece.* One wrong choice costs 6 s. `far-behind` failed twice, at 20.6 and 22.1 s: by asking a peer that
  had not signed the last certificate, and one that had last helped 20 minutes before.
- Late answers were first matched with the newest poll, found out of shape, and their honest senders distrusted. No check noticed, and now one does.
- A peer that said "pruned" outranked one that had missed a request, so an archive could give up, and lose its history to a
  snapshot, after asking its one good upstream once. The independent check found that in de7493d, and 2e89d54 mends it.
- *Polling more peers at a time,* tried and not committed. Three at a time gained 0.7 s on average at 120, and at 1,200 gave 21.7 and
  22.8 s, since the last validator is one that lost a piece. Even the old two made no difference to the recovery table (95 and 99 late runs of 480).

The recovery table (120 validators, 40 seeds a row) is unchanged. Late runs, with none or crashed, Byzantine on `world`, and Byzantine
on slow links: 2, 1 and 94 just before these commits, and 2, 0 and 96 after.

## Clients of a node that is behind

**The cause** was as suspected. A refused client tries again after 4 s, and its wallet's later nonces wait with it. Three ways, with
39 of 120 simulated validators returning at the peak (slowed 3 times, seed 1):

| A node that is behind | Wait while they return, p50 / p99 |
|---|---|
| refuses at once (before) | 3.4 / 8.4 s |
| says nothing for up to a slot (f0c70fa) | 2.8 / 5.4 s |
| **and forwards the transfer meanwhile** (15417cd) | 2.5 / 4.5 s |

Silence alone helps only because the lab's client leaves a silent node sooner than one that refuses. Forwarding helps any client,
since the transfer is paid on time, whoever gives the receipt. Saying `pending` was not built: the transfer might be final, or have
failed, long ago. The cost is that a client that would leave at once on a refusal now hears it up to a slot later.

| `third-returns`, real, on 7 cores | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| p99 wait while they return, before → after | 8.3 → 4.8 s | 8.6 → 4.7 s | 8.7 → 5.0 s |
| p99 wait while they are down | 11.9 → 4.6 s | 4.5 → 8.0 s | 4.8 → 4.7 s |
| Restart to first vote, p50 / max | 20 / 20 → 24 / 24 s | 20 / 21 → 24 / 24 s | 21 / 24 → 24 / 24 s |

For seed 3, "before" is 2997213, which differs by these commits alone. Seeds 1 and 2 span other changes too.
No node is behind in the second row, so its swings have another cause.

**Voting again is no sooner, and here mostly a slot later.** They are level 1 to 2 s later, which is just past the start of a slot.
A returning validator took 13.8 s of CPU in its first 40 s, before and after. In its profile, Ed25519 is nearly half, executing and hashing the
state a quarter, and loading the state at the start 9%. Certificates and fetching hardly show. So the time is that of checking every
transfer that it missed, on the processor that it has. The 64 s of twenty validators on eight cores should be taken to stand.

**Considered, not built:** a snapshot after so short an absence, which would cost the node its history. And not checking the genesis's proofs of
possession again at a restart.
