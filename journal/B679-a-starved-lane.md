# B679. One client stops a node from forwarding others' transfers

**Fixed.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** In each slot a client paid 3,000 transfers, and then sent 24,000 with a high fee behind a missing nonce. At two followers, all of 30 other payments were still `pending` after 30 s, while blocks were 3% full.
An honest payroll of 60,000 with two fees, spread over two followers, held other payers up for 11.8 s.

**Cause.** A transfer that cannot run is ranked by its fee while it is within its wallet's credit. A lane is one heap by rank, and is filled up again before it drains. Such fees can also push honest transfers out of half of a full pool.

**Fix.** Credit counted nonces, so it could be bought at the least fee and used for any claim. It now counts fees too.

- A transfer that cannot run ranks no higher than the least fee that its wallet has lately paid. A payroll with two fees therefore goes out in the order of its nonces.
- A quarter of a lane's datagrams and of its allowance goes first to wallets' next nonces. Another quarter also takes the runnable transfers that their wallets' paid fees cover. The rest goes by rank, as does what those leave.

All 30 payments were then final within 0.5 s, and at a validator 27 of them in other leaders' blocks. The payroll took 3 s, and other payers waited 0.4 s.

**Rejected.** Half of each burst for all that can run. A run of high fees can be voided by one rival that empties its wallet, so it is as cheap a claim as one behind a gap.

**Cost.** While blocks are crowded, up to half of what a node forwards may pay less than what it holds back. A wallet that raises its fee gets the other half until it has paid that fee. Settling a block updates a table once for each transfer, and no longer once for each sender.

**Tests.** The two `b679_…` in `crates/ledger/tests/ledger/forwarding.rs`.
