# B52. A needed validator that is seven minutes behind stops finality for over a minute

**How it shows.** Two of seven miss seven minutes at 3,000 transfers a second. Another fails, and one of the two returns. At 1f00fe2 nothing was final for 77 s on quick links with the cores 74% idle, and for 128 s on links of 1.9 s.
That is one run each of the story `far_behind` in `blackbox/stress`.

**Cause.** `snapshot_wanted` counts blocks and not bytes. Under 512 blocks behind, a node fetches and executes every body, which here was 1.26 million transfers. Among so few, its peers' ration for serving it seems to bind as well.

**Tried.** Nothing yet. While the chain stands still, a node could take the last state whenever the bodies that it lacks exceed `prefetch_bytes`, and fetch bodies meanwhile in case that does not come.

**Test.** `known_b52_a_needed_validator_executes_every_block_that_it_missed`, in `lab/tests/lateness.rs`, with slow processors in place of the load. Finality resumed after 67 s, and after 22 s with the gap for a snapshot lowered to 64 blocks.
It does not show the ration.
