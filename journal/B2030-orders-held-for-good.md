# B2030. A node said `pending` to funded orders, and never paid them

**Found by** two independent tests, of the core and of the limits, by a model.

**How it showed.** Other wallets' late first nonces made a lane strict. A firm then sent 2,000 funded orders to that node. Under 20 were paid, and the rest were still `pending` after a minute of empty blocks.
They counted as a backlog, so the node soon said `busy` to everyone. No fault was needed.

**Cause.** Once a packer had called a wallet early, the pool parked each of its transfers whose flag `earned` was false. An order got that flag when it was admitted, and paying other orders did not renew it.
A parked transfer was woken only by certain events, and none of them came. The wallet stayed rationed for as long as anything of its was parked, so the state fed itself.

**Fix.** [An outbox for each wallet](750-an-outbox-for-each-wallet.md). Whether an order may go is worked out when it is its turn, from how many are on their way. Every final block looks again at all that waits and can run, and a ration ends after 16 blocks.

**Cost.** None that [the simulator](750-an-outbox-for-each-wallet.md#figures) shows.

**Tests.** `b2030_…` in `crates/ledger/tests/ledger/orders.rs`. One is a seeded mix of plain transfers, orders, rivals and settings in strict lanes, with the pool's new invariant checked after every step. They fail without the fix.
