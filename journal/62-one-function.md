# The rules as one function, in two languages

**The problem.** The spec said what a validator *may* do, and replay checked that. So it accepted a trace in which a node never voted.
Of 19 small bugs planted to test it, it caught 4, and 1 of the 8 in the liveness rules. Four commits changed the rules and not the spec.

**The decision.** `Consensus::handle` takes the clock and an input, and gives actions. [Validator.tla](../spec/Validator.tla) is the same function,
and the two must give equal outputs, down to the deadline's millisecond. With Timing.tla it has about 450 lines, for 1,200 of Rust.

| Option | Why not, or why |
|---|---|
| More permissions, with a duty for each | Each duty needs its own clock and exceptions, which is the function again, less plainly |
| Equal actions, and any deadline that is not late | It would spare the spec the order in which timers are looked at. But a wrong timer then shows only if an input falls between the right time and the wrong one. Several of the planted bugs first show in the deadline |
| Only real traces | They seldom reach a cap or an edge, and each bug needs the lab built and run |
| **Random inputs, and real traces too** | The driver needs only one crate, and a comparison takes seconds. Traces show that the replica feeds the rules the truth and does as they say |

**No glue.** The first speller had a line of Rust for each event. Now any JSON becomes a TLA+ value by a few rules, and the spec uses the Rust names.
A new field needs no change there. The rules changed three times while this was written, and the spec followed each time in a few minutes.

**Reading is TLC's cost.** A trace with every input is over three times as long as before. Each distinct value is written once and named. Java's
optimizing compiler never pays in a run this short: 11,771 events took 10.7 s of processor with it, and 5.0 s without.

**Shares are left out.** The function is told whose shares are bad. The driver knows. A real node is believed, and `Together` checks that it never blames a traced peer.

**Tampering** with each output of a trace would replay its start each time. So each change is a branch off the real trace, which ends at the next poll.

**One build for all planted bugs.** Each is an expression behind a switch, where before each had its own build. For the rules, TLC sees only the shortest
trace that the bug changes. All 49 took 110 s on four cores, once built.

## Mutants

cargo-mutants lists 485 changes to `crates/consensus`. Each was built into the driver, and counts as caught if the driver's traces change, since the
spec accepts only one output for an input.

77 do not compile. The first driver caught 396 of the other 408, 15 of them by a panic or a hang. It seldom led a round, and never called
between two skip votes, so moves were added for those, and for the edges that the survivors showed. It then caught 405, 17 by a panic or a hang. The driver was tuned on these
same mutants, and the rules have changed twice since. The signer and the replica were not tried.

| Survivor | Why |
|---|---|
| `%` to `/` in the index of the roster's cache | Only the speed changes |
| `+` to `*` between two constants that are both 2 | Nothing changes |
| `>` to `>=` where a hop counts as slow | A real gap: no input has a validator propose with a hop of exactly 500 ms |

## Wrong guesses

- *A block that is synced and justified is shown as kept.* Not if it is already final: the replica waits until it has been applied, which can put off
  the next vote by one sync. It is safe, and replay allows it.
- *A valid block stays valid until it is reported.* One of 60 random scenarios showed a block dropped after 16 rounds with no certificate, and fetched again.
  The spec now knows that too.
- *The events of a start have the start's time.* A real node writes them with its first step, so `begun` carries its own clock. The simulator hid this.
