# B280. A drill that could run only once

2027-01-08.

**Seen.** The second rehearsal of a drill on several hosts finalized nothing. Every validator said that its store lacked certificates that it had signed on. We first took it for a fault of the new rules.

**Cause.** With `--start`, a seed gives the same chain and keys each time. Validators have mirrors of their own, but the drill's own process used the machine's. It opens each signing record at the end, to see that a node could start,
and so left the last votes there. The next drill's new records were raised to those, as the signer should do.

**Fix.** That process has a folder of its own too, which goes with the drill. `b280_a_drill_with_a_start_time_can_be_run_again_on_the_same_machine` fails without that.
