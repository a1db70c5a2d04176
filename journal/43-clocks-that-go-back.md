# Clocks that go back

*First written on 2027-01-04.*

The second round of audits, on 415901a, found five faults in what [entry 40](40-forgetting-and-clocks.md) had built.

| | Found | Why the tests missed it |
|---|---|---|
| 1 | **A false conviction.** An empty disk in a stall, and a clock that was slow, right and slow again during the survey. The start slot was 11 for 21, so a late certificate let it vote below its last vote | The spec assumes a right start slot, and the survey had no test of its own. `explore`'s clocks crept away once and back once |
| 2 | **A halt.** A clock crept 190 s ahead while cut off. The slots that it had closed stayed closed for as long | `explore`'s creeps were at most 30 s, and nothing asked whether their owner voted again |
| 3 | **A halt.** A clock jumped ahead and crept back, so the survey's next question was 190 s away | A jump was measured from the last reading, and no test mixed the two |
| 4 | A forgotten vote inside an offence was not compared with the record | The places to look were listed by hand, and only some had a test |
| 5 | A stale import revived a record that had been proved behind, and an export hid what a start had passed over | No test gave a record up and then imported |

## The start slot (1)

The old rule cut answers down to the node's own clock, and counted its own slot as an answer. Tests of the survey alone show two more ways in which that
gave a slot too early: a slow clock with delayed answers, which the audit suspected, and a slow clock with one liar among four.

Let f be the most validators that are under a third. Among any of the peers' answers, the (f + 1)th lowest is no lower than an honest one, and
the fth may be a liar's. So that is the rank, and the node's own clock is no answer. But if only a quorum answers, f liars can make that one theirs by answering high.

| Option | |
|---|---|
| The (f + 1)th lowest of the latest answers, once it agrees with the own clock | Dropped on paper. A fast clock and one liar of four would put a far slot in the marks, for good |
| Count only answers that agree with the own clock, each for 18 s, and require a majority | Built. One of them is honest, so the slot is at most 21 s late. But a peer reads its clock a hop after the start, and the recovery of seed 95388 went from 12.3 to 20.3 s |
| **The same, less a hop, or the own time at the start if that is later** | Kept. That seed takes 12.3 s again |

**The price** of that hop: with a wrong own clock, a peer counts among the f if it is 1.5 s behind a quorum, where it would have been 3.5 s. And a survey that
has to wait now gives a later slot: the same seed's next recovery, from a restart during a partition, went from 4.2 to 7.5 s.

## What a fast clock leaves behind (2, 3)

Steps back now add up to a jump, which starts a new survey and a review. Resetting the rules at each jump was dropped on paper: every pause looks like one, and
would break L7's promise for nothing. Instead they forget only what concerns slots that are yet to come, and the spec's `Close` allows no more than that. The waits of
steps 2 and 3 are pulled back too. The other deadlines in the replica were read, and either measure distance both ways or are dropped at each new slot.
The two recoveries now take 3.7 and 5.7 s.

Half of `explore`'s creeps now last up to four minutes, and their owner must vote at the end. Without the fixes, seeds 799, 863 and 1151 of the first 2,000 fail.

**Left open:** a clock that creeps ahead shortens step 3's waits, so a live chain can seem stalled to it. That matters only to an old record, and only if nobody
shows it a vote that it lacks.

## The record (4, 5)

The certificates in a double proposal are not checked when the offence is, and honest peers pass it on. Treating them like any other would have let one guilty
proposer make its victim distrust them all. So they are compared only once they are in the evidence, and nobody is blamed.

A record that is given up keeps the numbers of the vote that it lacked, and an import must cover them. EIP-3076 has no place for the slots that a start passed
over, so an export stops short of them. [operators.md](../docs/operate/runbook.md#moving-a-validator) says what is still taken on trust.
