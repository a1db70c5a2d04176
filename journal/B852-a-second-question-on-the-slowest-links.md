# B852. A power cut from which all return can take over five slots on the slowest links

**How it shows.** In `Timed.tla`, three validators of three reboot on links of 1,999 ms. A new block is final after 20.3 s. On links of 1.9 s the same plans are in time.

**Cause.** Unsure validators [must answer twice](330-waiting-for-witnesses.md), which costs two more hops. That makes ten: four to ask, two to skip the nine rounds that nobody may lead, and four for a block. Promise 5 has room for just ten.

**Fix.** None yet. Skipping those rounds in one run would save a hop.

**Test.** `cargo xtask spec B852`.

**Found by** a model check that was written with the rule.
