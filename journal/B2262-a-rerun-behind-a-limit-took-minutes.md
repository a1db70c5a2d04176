# B2262. A rerun behind a limit took minutes

**Found by** an independent test of the clients, by a model.

**How it showed.** A proxy allowed 2 requests a second, and the later 300 of 600 rows were paid. The rerun was silent for 320 s, or failed. Release 0.4.0 took 1.8 s.

**Cause.** B2010's check looked rows up in the file's order, 64 at once, with no limit on its time.

**Fix.** It takes rows from all over the file, four at first and then twice as many. Once one is found paid, all or none is out of reach, so the search ends at a sixth of `--timeout`, and `pay` says so and goes on. With no paid row found it has no limit, so a first run is checked in full. So is `--check`.

**Cost.** That rerun takes 19 s with `--timeout 60`. If nodes are so slow, a short wallet pays in part a file of which a number was used already.

**Left.** No route tells which of many numbers are used. It would make the search quick and whole.

**Test.** `b2262_…` in the command line's `orders`. It fails without the fix.
