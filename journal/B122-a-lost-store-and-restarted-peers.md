# B122. One lost store and two restarts stopped a chain that had its quorum

**How it showed.** One of four is down. Another alone had a certificate, and loses its store, as in [B41](B41-a-lock-without-its-certificate.md). The other two are restarted. Nothing was final until the fourth returned, in 3 runs of 3.

**Cause.** A validator whose record is ahead of its certificates vouches for nothing ([B18](B18-nodes-without-stores.md)) until the round ends. That took the votes of the two, who waited for it to vouch.

**Fix.** A starter with a mirror knows its marks, so it needs nobody's word to sign safely. Once it has seen the chain stand, peers without stores count for the stalled quorum that lets it resume.
They do not count for its bar, so it answers no client, and asks on, until a quorum of stores has answered. The spec has the same, and `Answering` fails if they count.

**Test.** `so_it_does_if_the_others_have_restarted_or_rebooted_too` and `one_that_resumes_beside_empty_disks_answers_only_once_stores_have_vouched`, in the replica's `cluster`.

**After a reboot.** An independent tester found that the stall remained if one of the two had rebooted, as in a power cut of all. With no mirror its disk may be old, so it must not resume on that peer's word.
But a repeat of a recorded vote is safe from any disk, and so is a skip vote. Such a starter now repeats its record's votes, which makes a lost justify certificate again, and the peer then vouches.
A second tester found that a lost skip certificate was left, so two slots later it also votes to skip. To do that at once ended the round before the repeats could justify it. `so_it_does_if_that_was_a_skip_certificate` has that case.

**Cost.** Where the chain cannot go on anyway, these validators now skip round after round, and gather strikes. When the one with the lost blocks returned, finality took 5 to 20.3 s, for under 2 s before. Two of 27 such runs were over five slots.

**Left.** If the validator that is down signed the lost justify certificate and a live one did not, it cannot be made again. One that has rebooted may have an old disk, and be locked on that very block. So the chain waits for the fourth, or for an operator, as in [B62](B62-a-third-of-empty-disks.md). That showed in 4 runs of 4.

**Attacked.** In 732 episodes of random faults on real nodes, no vote conflicted. None of 135,000 balances that were checked in them was from the past. `Restarts` now has a scope with old disks beside peers without stores.

**Found by** an independent tester of the rules.
