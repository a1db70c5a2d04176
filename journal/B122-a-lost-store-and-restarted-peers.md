# B122. One lost store and two restarts stopped a chain that had its quorum

**How it showed.** One of four is down. Another alone had a certificate, and loses its store, as in [B41](B41-a-lock-without-its-certificate.md). The other two are restarted. Nothing was final until the fourth returned, in 3 runs of 3.

**Cause.** A validator whose record is ahead of its certificates vouches for nothing ([B18](B18-nodes-without-stores.md)) until the round ends. That took the votes of the two, who waited for it to vouch.

**Fix.** A starter with a mirror knows its marks, so it needs nobody's word to sign safely. Once it has seen the chain stand, peers without stores count for the stalled quorum that lets it resume.
They do not count for its bar, so it answers no client, and asks on, until a quorum of stores has answered. The spec has the same, and `Answering` fails if they count.

**Test.** `so_it_does_if_the_others_have_restarted_too` and `one_that_resumes_beside_empty_disks_answers_only_once_stores_have_vouched`, in the replica's `cluster`.

**Still open, after a reboot.** If one of the two has rebooted, as in a power cut of all, the chain still waits for the fourth. With no mirror its disk may be old, and it may be locked on the very block that the peer has lost, so it must not resume on that peer's word.
`known_b122_the_chain_waits_for_the_fourth_if_the_others_have_rebooted` shows it.
No rule can end that wait: the rebooted one, the one without a store and the absent one are a quorum, which may have finalized the lost block. [Vouching](330-waiting-for-witnesses.md) for the rebooted disks ends it at no risk, and the status advises that (`b122_vouching_…`).

**Tried, and undone.** Such a starter repeated its record's votes, which made a lost justify certificate again in 24 runs of 24. Two slots later it also voted to skip, for a lost skip certificate.
But after a cut the skip won the race in half of the runs, and the stall was back. It also stayed if the validator that is down had signed the lost certificate and a live one had not.
And a validator with an old disk then voted before it had caught up, which the lab's check of L12 refuses, in 1% of `explore --images`. No vote conflicted, but that check was not given up for half a mend.

**Cost.** Where the chain cannot go on anyway, these validators now skip round after round, and gather strikes. When the one with the lost blocks returned, finality took 5 to 20.3 s, for under 2 s before. Two of 27 such runs were over five slots.

**Attacked.** In 732 episodes of random faults on real nodes, no vote conflicted. None of 135,000 balances that were checked in them was from the past. `Restarts` now has a scope with old disks beside peers without stores.

**Found by** an independent tester of the rules.
