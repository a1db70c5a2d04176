# B80. Validators that come to be needed while they sit out stop finality for up to 57 s

**Open.** Validators with no mirror, at a chain's start or after a power cut, [sit out](84-the-keep-vote.md) nine rounds from the highest that they have heard of. One that resumes a second after the others has heard
of their skip-out, and so sits out nine rounds more while they make blocks. If others then stop and links take 1.9 s, it is needed, and cannot vote.

**How it showed.** In three of the six stories of [run 4](../docs/results/promises.md#run-4-traced) that begin by killing two of seven on such links: 24.0, 26.6 and 56.6 s with nothing final.

**The cause.** A round with a block and too few voters lasts its whole timer, 10 to 14 s, though those who sit out know at once that it is lost. In the first two a skip-out followed. In the third there was none, and three such rounds
were waited out. In the simulator, some had been asked too many rounds before to skip out, and a skip-out needs them all.

**Tried.** One that sits out now asks again in a stall too, and not only after a skip. On 32 seeds of the test's scenario, 24 are late as before, but their median went from 35 to 25 s, and the longest from 39 to 36 s.
Asking again on resuming, if the round had moved since the first answer, changed nothing. The story was not run again.

**Test.** `known_b80_validators_that_are_needed_while_they_sit_out_make_finality_late`, in `lab/tests/lateness.rs`. Six of its eight seeds were late when it was written, with 22 to 38 s.
