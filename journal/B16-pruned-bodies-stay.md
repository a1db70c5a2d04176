# B16. Pruned bodies took up to five times the documented room

**How it showed.** With one day kept and up to about a thousand senders in a block, the bodies on disk grew for four days.

**Cause.** Values under 1 kB, such as those blocks' nonces, stayed in the tree of bodies. That then grew a second level, and tombstones waited above it without meeting their bodies.

**Fix.** Values of 32 bytes or more stay out of the tree. In the test, the bodies then stay under twice the kept bytes.

**Test.** `pruning_gives_the_disk_back`, in the store's `strain`.

**What is left.** fjall keeps the options that a tree was created with, and has no call to change them. So a store from an earlier release is as before, until it is moved aside and fetched again.
`known_b16_a_store_from_an_earlier_release_gives_the_disk_back_late` shows that.

**Cost.** One more read for a block's nonces.

**Attacked.** An independent attack ran both tests three times on one busy core, and they gave the same result each time.
