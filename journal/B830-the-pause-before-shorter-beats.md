# B830. The pause before shorter beats has two gaps

**Open.** Found by a model that read the journal for faults that were left.

**How it would show.** A quorum that restarts within the pause takes the chain ahead of the clocks, by less than one old beat ([entry 146](146-what-copied-the-parameters.md)).
And if the same change lowers the fees, a client that has seen the handover is refused during the pause ([B335](B335-old-fees-just-after-a-handover.md)). Both were read, and not run.

**Cause.** The handover is stored and served before the pause, which is kept only in memory. No fix was tried.

**Test.** None.
