# B632. Final blocks that only leavers held were never fetched again

**In part.** Found by an independent test of epochs, by a model.

**Seen.** Four keys were changed at four handovers in a row. The new validators denied the blocks of over a third of the payments, which the old nodes still held.

**Cause.** A validator's replica talks only to those who have seats.

**Fix.** The replica names the heights that its census did not bring. The host asks its upstreams for those over HTTP, checks each against its header, and hands it in. A validator that has upstreams gives no body up. We did not let keys that have left talk over the validators' transport, which would widen what a stolen old key can do.

**Left.** A validator knows no URL but its upstreams'. If only some other follower has a block, an operator must list it, as the log says.

**Tests.** `b632_a_validator_gets_from_an_upstream_the_bodies_that_no_validator_has`, seen to fail without the fix.
