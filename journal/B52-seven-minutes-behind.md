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

**Archives are still late.** They never take the state in place of a body that is on offer. For a while they did, if a third of the validators said that they would keep the bodies, and nothing was final for only 1.3 s
in `far_behind_archived`. That [lost bodies for good](B114-an-archive-that-voted-first.md), and was undone: a body cannot be replaced, and time can. `known_b52_an_archive_that_the_chain_waits_for_executes_every_block_that_it_missed` shows what is left.

**Limits.** A host on which 12 MB take several slots is as slow as before.

**Tests.** `a_needed_validator_does_not_execute_every_block_that_it_missed`, in `lab/tests/catching_up.rs`: 11 to 13 s on four seeds when it returns to a stall, for 40 to 44 s before. The choice itself has four tests in `replica/src/sync/tests.rs`.

**Attacked.** An independent attack found that the fix could keep a validator out for as long as the links were slow, with no liar. On links of 1.9 s a chain that moves stands for two slots at each block.
A validator that lacked 15 MB of bodies, behind a link of 8 Mbit/s that it had not been told of, began one last state of 400,000 accounts after another, and peers dropped each before it was whole. It voted after 415 s, for 40 s before the fix.

Now the wait for a standstill doubles each time but the first that the chain moves on from a state that is being fetched, up to [five slots](B90-a-long-wait-for-the-last-state.md). That validator votes after 77 s, and after 64 s if it is told its link, for 44 s before the fix.
Those are one seed each, of seven validators. One that comes to be needed after such failures turns to the last state that much later. `a_validator_whose_downloads_the_chain_keeps_overtaking_goes_on_by_bodies` failed without this.

By reading, no body is lost: a snapshot drops no final body from the store, and none is taken by a node that holds every body up to it. Peers that choose which headers come first can tilt the estimate
until the rest have come, and so cause a needless hole in a validator that is no archive.

**Attacked again.** The shortcut for archives [lost bodies](B114-an-archive-that-voted-first.md). With the entry vote, `a_needed_validator_does_not_execute_...` takes 6.9 to 7.8 s on its four seeds.

**Found by** the check of the promises, at 1f00fe2.

**Fixed since,** by [the keepers](95-keepers.md). An archive now takes the state like any validator, since its vote no longer lets anybody prune what it lacks. `a_needed_archive_votes_at_once_and_loses_no_body_by_that` is the test.
