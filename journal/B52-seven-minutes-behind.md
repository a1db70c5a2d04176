# B52. A needed validator that is seven minutes behind stops finality for over a minute

**How it shows.** Two of seven miss seven minutes at 3,000 transfers a second. Another fails, and one of the two returns. At 1f00fe2 nothing was final for 77 s on quick links with the cores 74% idle, and for 128 s on links of 1.9 s.
That is one run each of the story `far_behind` in `blackbox/stress`.

**Cause.** `snapshot_wanted` counted blocks and not bytes. Under 512 blocks behind, a node fetched and executed every body, which here was 1.26 million transfers.
It also decided only once whether the chain stood still, so a node that came to be needed while it caught up went on by blocks.

**Fix.** `sync/weights.rs` compares the two ways in bytes, from certified headers alone. A byte of a body counts as four of a page, and a block as 8 kB more. Those weights are estimates.
A validator takes the last state whenever the chain has stood still for a slot, the bodies that are left exceed 12 MB, and they are more work than the state. It then checks only one finalize certificate in 16, as one that is far behind does.
While the chain moves it goes on by blocks as before, since a snapshot leaves a hole in its history. Liars who show an old block as the last cost it a slot, once an honest peer has answered.
If the state does not come within two slots, it fetches the bodies as well.

The story then had nothing final for 1.7 s on quick links and 12.7 s on slow ones, in one run.

**Cost.** A validator that is half a minute behind at the peak may now have a hole, if the chain stops for a slot just then. It gives no receipts from those blocks.

**Left.** An archive that is a validator passes over no body that it can get, so it is as slow as before. So is a host on which 12 MB take several slots.

**Tests.** `a_needed_validator_does_not_execute_every_block_that_it_missed`, in `lab/tests/catching_up.rs`: 11 to 13 s on four seeds when it returns to a stall, for 40 to 44 s before. The choice itself has four tests in `replica/src/sync/tests.rs`.
