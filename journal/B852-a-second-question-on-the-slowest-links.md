# B852. A power cut from which all return can take over five slots on the slowest links

**How it shows.** In `Timed.tla`, three validators of three reboot on links of 1,999 ms. A new block is final after 20.3 s. On links of 1.9 s the same plans are in time.

**Cause.** Unsure validators [must answer twice](330-waiting-for-witnesses.md), which costs two more hops. That makes ten: four to ask, two to skip the nine rounds that nobody may lead, and four for a block. Promise 5 has room for just ten.

Starters also [listen for a slot](B1050-images-of-a-smaller-set.md). If the links turn slow and a third die just after that, two simulated runs of eight are late, by up to 1.4 s.

**Fix.** None yet. Skipping those rounds in one run would save a hop.

**Test.** `cargo xtask spec B852`, and `known_b852_` in the lab's `lateness`.

**Found by** a model check that was written with the rule.

**Weighed, and not built.** A starter's question could stand in for its first answer, since both only show which run it is. That would save a hop. It changes the wait for witnesses, which has forked the chain more than once, for 0.3 s on the very slowest links.
