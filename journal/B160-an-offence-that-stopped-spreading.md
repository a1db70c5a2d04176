# B160. Evidence of a lone offence stopped spreading for good

**How it showed.** A follower was handed a double vote while its upstream restarted, and no validator ever got it. After a cut in which each side learnt of one offender, neither learnt of the other. 2 runs of 2 each. Evidence of a fork was not affected.

**Cause.** An offence was passed on once. After that a node asked only a peer that counted more culprits, and nobody asks a follower.

**Fix.** A node compares notes with one peer in each slot. It now also asks one that counts as many, and sends one of its offences to one that counts fewer.

**Test.** `b160_a_lone_offence_reaches_a_peer_...`, in the replica's `evidence`. It failed before.

**Cost.** Once there is any evidence, each node fetches an offence in each slot, for good. One that is no news is not verified.

**Attacked.** An independent tester's reruns held, and so did seven offenders with isolated nodes, chained followers and restarts.

**Found by** an independent tester of the core.
