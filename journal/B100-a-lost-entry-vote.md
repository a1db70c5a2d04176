# B100. A lost entry vote

**Fixed.** In one plan of [Timed](../spec/checks/Timed.tla), on links of 1.999 s, finality took 22.5 s of the allowed 20. It came with the entry vote (S10).

**The cause.** A needed validator is mute as all enter a round after a skip. It hears the others' entry votes, so it alone is admitted, and stops repeating its own. The others learn of that only
when their repeats are answered, a hop later than a repeat would have told them. By then they have voted to skip. The round is both skipped and justified, which costs the next one and makes everyone wary.

**The fix.** A validator repeats its entry vote for as long as it repeats its justify vote. That costs one more message in each such repeat.

**What shows it.** `cargo xtask spec --large "remaining draws"` has the plan, and fails without the fix.

**Found by** the model `Timed`.
