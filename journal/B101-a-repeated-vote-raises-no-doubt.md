# B101. A repeated vote raises no doubt

**Fixed.** In one plan of [Timed](../spec/checks/Timed.tla), with one collector and links of 1.999 s, finality took 22.9 s of the allowed 20.

**The cause.** A restarted validator repeats its justify vote, which completes a certificate at the collector. It leads the round after the skip. The others' votes for that block reach it only as repeats,
and those do not count towards its doubt (L3). So it proposes at once on the older head, which costs its round and makes everyone wary.

**The fix.** A vote counts towards the doubt when it is first seen, even as a repeat.

**What shows it.** `cargo xtask spec "one collector"` has the plan, and fails without the fix.

**Found by** the model `Timed`.
