# B151. A burst stopped the payments of a follower on a slow uplink, and a higher fee did not pass

**How it showed.** On real nodes, after the fix for [B119](B119-a-far-follower-that-dropped-transfers.md). A follower with 1 Mbit/s up was handed 10,000 transfers in a second.
After 20 s, 112 were paid. Another wallet's transfers, at a hundred times the fee, took 18 to 26 s each.

**Cause.** The forwarder's bounds were counts, whatever the link's speed. Its queue held 32 s of that link, in which the pool's order was lost.
Calls of 1,000 transfers were given up as `too_slow`. And each round's renewal came under new batch numbers, so the queue filled with copies.

**Fix.** The pool decides what goes first, and the forwarder (`runtime/upstreams/forwarder.rs`) keeps only what the link can carry soon.

- What still waits when an upstream is sent a later round's renewal is dropped. A renewal begins with the best.
- As many transfers may be under way as the upstream took in the last second, from 112 to 2,000.
- Repeats are known by the transfer. One that waits, is under way, or was taken in that second is left out.

| Uplink, burst | Before B119's fix | With it | Now |
|---|---|---|---|
| 125 kB/s, 10,000 | All paid at 70 s; the higher fee waits up to 2.1 s | 6,115 at 85 s; 26 s | All at 40 s; 4.9 s |
| 32 kB/s, 3,000 | 2,180 at 70 s; 3.4 s | 595 at 70 s; 35 s | 2,954 at 55 s; 4.0 s |

B119's cases still hold: at 3,000 a second over 200 ms, all was paid 1 s after the end. Each figure under "Now" is from one run.

**Tests.** The three marked B151, in `forwarder.rs` and `tests.rs` beside it. Each fails without its rule.

**Cost.** While the uplink is full, a higher fee waits for the calls under way, so some seconds longer than before B119's fix. After a quiet second a follower
starts again from 112 transfers in a round trip, and takes six round trips to reach 2,000. No format changed.

**Attacked.** An independent tester's 11 further runs drained. Two more costs showed. Once a call takes over 1 s, a follower forwards only about 65 transfers a second, for about 40 before B119. And four upstreams on one slow link are no quicker than before B119.

**Found by** an independent attack on the fixes of the API.
