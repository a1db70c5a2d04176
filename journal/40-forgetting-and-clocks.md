# Forgetting, and clocks

*First written on 2027-01-04, in 882a76d.*

Findings 4 and 5 of the first audits each made an honest validator sign conflicting votes.

## A clock that creeps (finding 4)

A validator with no record waited out the slots that it could have signed for, and took its own clock's word for which those were.
Steps under the jump threshold let it sign 17 s ahead. **The tests missed it** because the spec assumed a sane clock, `explore`'s clocks only
jumped, and no adversary offered a block to a validator that was ahead.

| Option | |
|---|---|
| A lower threshold, or a monotonic clock | Dropped on paper. A clock can always move more slowly than the threshold |
| A roll call of everyone before each vote in a stall | Dropped on paper: 1.4 million messages |
| S8, with each steward sending everyone the sum of the reports | Built. It adds 16 messages for each validator and failed slot. They shifted the jitter of seed 63273, whose recovery went from 19.97 to 20.4 s. It was then dropped |
| **S8, with the sum in the proposal** | Kept. It adds no message. The lab's adversaries had to learn to make the sum, or their blocks would have lost their votes |

Seed 63273 was not mended by that. Its leader dies during the recovery, and its margin was luck. It now takes 12.1 s, since a change to the
genesis drew other stewards.

**The price** is one more slot of silence on a live chain, since a hidden certificate may be for the slot after the present. Over ten restarts among
40 validators, the time to the first vote went from 6.0 s to 10.0 s at the median, and from 8.1 to 15.6 s at most.

That slot alone defeats the audits' `clock-creep`: with S8 taken out, none of seeds 0 to 15 fails. So `clock-creep-far` goes further. With S8 taken out 12
of those seeds sign conflicting votes, and with it none.

## An old record in a stall (finding 5)

The docs admitted this case, and made it sound rarer than it was: the record was a minute behind certificates that the validator then fetched. **The tests
missed it** because the spec assumed it away, and one test even required such a validator to resume.

Any signature of its own that the record lacks now makes the record count as lost. Comparing with the marks is not enough, since a start raises them. So
the record also holds the target numbers that the last start passed over. It holds one such range: a validator that resumes, votes and restarts
forgets the earlier one. A vote in it is then harmless in itself, but no longer warns of others.

With the comparison taken out, 4 of `old-disk`'s seeds 16 to 35 sign conflicting votes. With it none does. The chain then stays stalled, as it must.

## Two smaller ones

**Finding 10.** Whoever was sent a finalize vote counted it, and so announced its certificate. No test sent a vote to the wrong validator. Now only
those count it whom an honest voter could have chosen.

**Finding 3.** A leader showed the next stewards that its block was final and kept the block from them, so that they did not stand. No check asked
whether anyone was paid. A steward now stands if its head is at most two slots old, and has 2 s to fetch the rest. With 17 of 52 validators attacking,
nobody was paid in 80 s before, and the median wait is now 6.4 and 6.7 s in two seeds. This mends that attack. Other ways to keep the lead were not looked for, and [there was one](47-old-news.md).

## The recovery table

Runs over five slots, with 40 validators and 100 seeds a row:

| | None faulty, or crashed (of 3,200) | Byzantine on `world` (of 400) | Byzantine on slow links (of 1,200) |
|---|---|---|---|
| Before | 2 | 0 | 242 |
| With findings 4 and 5 mended | 2 | 0 | 240 |
| And finding 3 | 1 | 0 | 241 |
