# B1054. Validators kept to a deputy that never began

**Fixed.** Found in simulated recoveries, for [entry 385](385-hops-that-were-wasted.md).

**How it showed.** Links turned slow as a third died. A few validators had just appointed a deputy for a leader that seemed missing. The leader then called and proposed, and they refused its block. The round needed them, so it was waited out, and finality resumed after 22 s.

**Cause.** A leader that calls before its deputy has its turn after all, but the check asked who would be appointed now. On a chain that is no longer steady that is nobody, so the old appointment stood.

**Fix.** Where nobody would be appointed, the round's own leader can claim its turn.

**Left.** If the deputy has begun too, the round is still lost. That is most of what remains of [B54](B54-late-with-nobody-byzantine.md).

**Tests.** `b1054_` in `lab/tests/lateness.rs`, whose two seeds took 22 and 20 s before, and `l14_deputies.txt`.
