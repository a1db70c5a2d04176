# B2206. A change of settings was made twice

**Found by** a test of the command line that failed on a crowded machine.

**How it showed.** `account set` made its change twice, and paid two fees. `send --order` could likewise call its own payment an earlier one.

**Cause.** A payer took a receipt for its own only if a node had first said `pending`. If the transfer was final before the node spoke, its first word was the receipt.

**Fix.** These calls sign with a last valid slot that is drawn by chance. The receipt of that very transfer is their own if its block is no older than the call, give or take a slot.
A call that draws nothing, such as a row of a file, still goes by the nodes' word. It pays once either way.

**Test.** `b2206_…` in `crates/cli/tests/user/orders.rs`, which fails without the fix.
