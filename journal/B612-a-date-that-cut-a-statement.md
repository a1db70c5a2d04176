# B612. A date cut a statement short, or let older transfers in

**Found by** an independent test of the command line, by a model.

**How it showed.** `tessel history --to H --before DATE` at a follower that was cut off listed 4 of 10 transfers, and exited 0. With `--since`, behind a load balancer, it listed 6 of 2.

**Cause.** A date after the node's last block was taken to fall at that block, with no proof, though the period went on to a later height.

**Fix.** The statement's latest balances are now never from before its last height. A node that lacks that block fails the call.

**Test.** `b612_…` in `node/tests/api/statements.rs`.
