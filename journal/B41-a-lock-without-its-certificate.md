# B41. A validator that is moved or loses its store can be barred from every block

**How it shows.** One of four is down. Another's uplink fails, and it completes a round's certificate with its own vote, which nobody else gets. Its operator moves it, or moves its store aside.
Three of four are then honest and connected, and nothing is final until the fourth returns.

**Cause.** Its marks outlive the store, and the certificate does not. The others build on the block's parent, and S5 bars it from every such block.

**Fix.** By [the keep vote](84-the-keep-vote.md), nobody locks on a block until a quorum keeps it. So the others have whatever it is locked on, and an export need not carry it.
A resumer also repeats its record's last votes. Until it has fetched the block, its status says that its store lacks certificates, and it answers starters as one with no record ([B18](B18-nodes-without-stores.md)).

**Test.** `a_validator_that_alone_had_a_certificate_votes_again_though_it_loses_its_store`, in `cluster`, which required a stall before.

**Attacked.** An independent attack got the same stall by way of rejoining, which raised the record to a head that was not held. Rejoining now waits for that, up to two hops:
`a_validator_does_not_rejoin_on_a_certificate_that_it_alone_has`. One with no record does not wait in a stall, since the chain may need it, and one that sits out has its head in its mirror.
Either could be barred if it alone had that certificate and then lost its store. The first was reproduced, and the second was not.

**Mended again.** One that rejoins on a head that is not held no longer locks on it. By S9 its forgotten locks are no higher than the justified round that a quorum's answers showed, so it locks on that, or on the highest held round.
The same write notes the head as kept, so that a lost store still shows. `a_wiped_validator_that_rejoins_in_a_stall_is_not_locked_on_a_certificate_that_it_alone_has` was the expected failure.
That round is itself unheld only if no block but the head has been justified on top of it since. By reasoning, a bar then takes that nobody else has its certificate either: a liar showed it, or its one holder has lost its store too.

**Found by** the audit of earlier suspicions, at 1f00fe2.
