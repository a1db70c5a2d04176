# B122. One lost store and two restarts stopped a chain that had its quorum

**How it showed.** One of four is down. Another alone had a certificate, and loses its store, as in [B41](B41-a-lock-without-its-certificate.md). The other two are restarted. Nothing was final until the fourth returned, in 3 runs of 3.

**Cause.** A validator whose record is ahead of its certificates vouches for nothing ([B18](B18-nodes-without-stores.md)) until the round ends. That took the votes of the two, who waited for it to vouch.

**Fix.** A starter with a mirror knows its marks, so it needs nobody's word to sign safely. Once it has seen the chain stand, peers without stores count for the stalled quorum that lets it resume.
They do not count for its bar, so it answers no client, and asks on, until a quorum of stores has answered. The spec has the same, and `Answering` fails if they count.

**Test.** `so_it_does_if_the_others_have_restarted_too` and `one_that_resumes_beside_empty_disks_answers_only_once_stores_have_vouched`, in the replica's `cluster`.

**Cost.** None that was measured.

**Left.** After a reboot the two have no mirrors. Their disks may then be old, and they may be locked on the very block that the third has lost. So they still wait, for the fourth or for an operator. That is [B62](B62-a-third-of-empty-disks.md) with one disk.

**Found by** an independent tester of the rules.
