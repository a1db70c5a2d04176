# B162. A plain restart can bar a finalize vote that a slow chain waits for

**Open.**

**How it showed.** In run 9 of the promises (P8), on links of 1.9 s with a third down: nothing was final for 21.2 s. That was seen once. Of 38 restarts that were aimed at it, none took over 15.7 s.

**Cause.** A resumer with a mirror still signs nothing below the round before the one that it finds, in case the mirror has missed a run. [B55](B55-one-restart-on-slow-links.md) left room for that round's finalize vote.
If that round was skipped, the head is lower, and the vote for it is barred. The head is then final only with the next block: 14 s, where the vote would have taken 6. It is late if the leaders are wary too.

**Not done.** To lower the floor to the head would mend it. But a life that the mirror missed may have voted for a block that passes over the head, and the finalize vote would conflict with that.
It would take from what guards against [B1](B01-a-third-of-old-disks.md), for 1.2 s in a rare case. It was not tried.

**Test.** `known_b162_a_resumer_does_not_finalize_...`, beside the transcripts.

**Found by** the independent check of the promises.
