# B1092. One lost request made `pay` go by a stale balance

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** A cut-off follower and a healthy node were listed. The healthy one lost one request, or took 1.3 s. `pay --check` then said that a funded wallet held 5.

**Cause.** `pay` had a survey of its own, which asked each node once and waited one second.

**Fix.** It uses the survey that the other commands share, which asks again and waits for up to 4 s.

**Cost.** A frozen node among several holds up a payroll's start for 4 s, where it was one.

**Test.** `b1092_…` in the command line's `journals`.
