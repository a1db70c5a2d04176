# B810. A node prunes an era on its keepers' unchecked word

**Open.** Found by the simulations in [entry 250](250-the-blocks-that-no-store-held.md).

**How it showed.** With half or more lying, final bodies were in no honest store. By calculation, 399 liars of 1,200 are most of the keepers of one era in 19. That era is lost if its honest keepers were kept from fetching it, or if a new draw favours the liars.
Honest keepers say the same of a file that has rotted unnoticed ([B251](B251-a-deleted-file-counts-as-held.md)). Balances, headers and saved receipts are not affected.

**Cause.** `Census::confirms` believes most of the keepers, and nothing audits them.

**Rejected.** Waiting for all keepers: one dead keeper would stop all pruning.

**Test.** `known_b810` in `crates/replica/tests/cluster/keepers.rs`, with rot.
