# B131. A look-up that waited said 404 for a transfer that the node held pending

**How it showed.** A payee began `GET /v1/transfers/{id}?wait_ms=`, and the payer then submitted the transfer to that node, which said `pending`.
If it was not final when the wait ended, the look-up said that the node held no such transfer.

**Cause.** Whether the pool held it, and whether the node was serving, were asked only before the wait.

**Fix.** A wait that ends with no news is followed by the same questions as came before it: the pool, the history, the phase, and the latest failures.

**Tests.** Those named B131, in `crates/node/tests/api/outcomes.rs`.

**Cost.** A look-up that waits in vain reads the history twice.

**Attacked.** An independent tester's 30 look-ups that were waiting when the transfer came all got receipts.

**Found by** an independent tester of the API.
