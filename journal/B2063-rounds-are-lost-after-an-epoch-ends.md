# B2063. Rounds are lost after an epoch ends in a partition

**Found by** a review of the design, by a model.

**How it showed.** If an epoch ends during a partition, leaders lose up to nine rounds after it heals, and payers wait about 10 s longer. This was only simulated. The longest wait was 36 to 39 s in three runs, and about 27 s in five with no end of an epoch. The lab reported a recovery of under 0.6 s, since an old block became final.

**Cause.** It is not traced.

**Open.** No mend is named.

**Test.** `known_b2063_…`, in the lab's `slowness`.
