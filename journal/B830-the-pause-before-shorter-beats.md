# B830. The pause before shorter beats has two gaps

**Fixed in part.** Found by a model that read the journal for faults that were left.

**How it shows.** If the same change lowers the fees, a client that has seen the handover was refused during the pause ([B335](B335-old-fees-just-after-a-handover.md)).
And a quorum that restarts within the pause takes the chain ahead of the clocks, by less than one old beat ([entry 146](146-what-copied-the-parameters.md)). From one beat in a slot to twenty, that was 3 s.

**Cause.** The handover is stored and served before the pause, which is kept only in memory.

**Fix.** The pool goes by the next epoch as soon as its closing block is settled.

**Left.** The restart.

**Tests.** `b830_…` and `known_b830_…` in `crates/replica/tests/cluster/fees.rs`.
