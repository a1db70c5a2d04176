# B679. One client stops a node from forwarding others' transfers

**Open.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** In each slot a client paid 3,000 transfers, and then sent 24,000 with a high fee behind a missing nonce. At two followers, all of 30 other payments were still `pending` after 30 s, while blocks were 3% full.
An honest payroll of 60,000 with two fees, spread over two followers, held other payers up for 11.8 s.

**Cause.** A transfer that cannot run is ranked by its fee while it is within its wallet's credit. A lane is one heap by rank, and is filled up again before it drains. Such fees can also push honest transfers out of half of a full pool.

**Idea, not tried.** Give transfers that can run at least half of each burst, in a validator's lanes and in a follower's forwarder.

**Test.** `known_b679` in `crates/ledger/tests/ledger/forwarding.rs`. It shows the order, and not the wait.
