# B138. `outbid` named a fee that did not do

**How it showed.** On real nodes, with a pool full at a fee of 50. A transfer with a fee of 1 was told "2 or more", then 3, 4 and 5.
A wallet whose earlier nonce was pending at the lowest fee was refused in the same words whatever its next nonce paid.

**Cause.** The fee was worked out while the loser was still in the room, as its worst. So it was the loser's own fee plus 1, also for one that was given back later.
And the loser's bid stayed as its sender's floor until the next ranking, which held down a better transfer with the same nonce.

**Fix.** The fee beats the worst *other* transfer. If an earlier nonce ranks no higher than that one, no fee helps, and the refusal is `busy`. A transfer that is refused or given back takes its bid with it.

**Tests.** The three marked B138, in `crates/ledger/tests/ledger/crowding.rs`, which failed before.

**Cost.** Two more look-ups in a tree for each transfer that a full pool drops. A busy wallet's later nonces now hear `busy` where they heard `outbid`.

**Attacked.** In an independent tester's 5,000 offers to a full pool, the fee that was named got in 1,127 times of 1,127. A look-up of an old refusal names the fee of that time.

**Found by** an independent tester of the API.
