# B1404: with lanes, a cancellation in a stall always loses

2027-01-10. Open.

Two of five real validators were stopped. A transfer was sent, and 2 s later the same nonce with a higher fee. Once the chain went on, the higher fee was paid in 8 tries of 8 under version 7 of the rules, and in none under version 8.

A block runs the older batch first (C2), and batches expire by height, which does not rise in a stall. No promise breaks, since either transfer may win. But a stall is when people cancel.

C2 already tries the higher fee first among rivals that wait for their predecessor. Doing so for all rivals would take a pass over the block's entries before it runs.

**Fixed** in [404](404-defending-the-lanes.md), with tests in `crates/lanes/tests/lanes/carrying.rs`.
