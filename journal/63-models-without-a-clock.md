# Model-checking the function itself

**The problem.** Progress was checked on a model of its own, and restarts on another, with nothing to tie either to the code. But the
[function](62-one-function.md) that equals the code has times in milliseconds, probes and tallies, and TLC cannot enumerate those.

| Option | Outcome |
|---|---|
| A smaller model, and a checked refinement | Checking the refinement would explore the large one anyway. Not tried |
| The function with real times | Every delay makes a new state. Not tried: the simulator does this, at random |
| **The function, with its one comparison of times replaced** | Each timer has a name, and a model says which have run out. Any clock gives some such choice, so wrong clocks are covered too |

The models then keep only the fields that are still read, and leave out counting: a certificate exists once a quorum has voted.

**Progress** needs partial synchrony without time. Before the last round any timer may run out. In it, one does only when nothing is owed. `ENABLED` would
evaluate the function once more for each step, so "nothing is owed" is written out, and fairness is that steps go on until then. A mistake there
would make runs unfair, and the check vacuous. So TLC also looks for deadlocks, and did find one such mistake.

| What was tried | States | Seconds on four cores |
|---|---:|---:|
| `Split`, with every skip vote | 773,770 | 50 |
| `Split`, with round 1 skipped from the start | 249,411 | 46, beside other checks |
| `Progress`, 2 rounds, with every skip vote | | Stopped unfinished after over 4 minutes, beside other checks |
| `Progress`, 2 rounds, with round 1 skipped from the start | 142,186 | 21 |
| `Restarts`, with the peers advancing step by step | | 34 for one counterexample |
| `Restarts`, starting from the signature and the lowest certificates that allow it | | 12 for the same |

**What is missed.** `Progress` has one round of bad past, where a model written for the purpose had three. Three rounds of the real function were not run.
L12 is checked with runs of one and two rounds, not eight. `Progress` takes it on trust that a certificate which one honest validator holds reaches all.

No model found a fault in the rules.
