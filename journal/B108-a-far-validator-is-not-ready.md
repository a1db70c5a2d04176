# B108. A validator that was a second or more from a quick chain was at times not ready

**How it showed.** In the simulator, with `challenges`, a few validators had links of 1 to 1.8 s, and the rest those of `world`. This is the age of their latest [challenge](B19-a-follower-in-the-past.md) that was met,
in seconds. Over 40 a node is not ready, and over 20 it is only if its clock is right. A follower of such a validator waits for the same challenges before it answers.

| Validators | Before: median, worst | Now |
|---|---|---|
| 200 | 17, 39 | 7, 11 |
| 1,200 | 29, 50. It was over 40 for a seventh of the time | 7, 11 |

**Cause.** Such a validator sees each round a hop late, and is heard a hop later still. By then both of "the next two leaders" had had their turns. The challenge waited for their next, which among a few validators is soon.

**Fix.** It also goes to the two leaders whose turns are a round trip later, by the hop that the validator has measured, and at a block in each beat.

**Test.** `a_validator_that_is_far_from_a_quick_chain_knows_that_it_is_current`, in the lab's `links`. It was not tried on hundreds of real nodes.

**Cost.** On links of over half a beat, a challenge goes to three or four leaders, and each answers it.

**Later.** Transfers still went only to the next two leaders. Those of clients that called no second node waited up to 67 s among 200 validators, of which five had links of 0.4 to 1.8 s, where the median was 1.1 s. All were paid.
That is [B115](B115-transfers-at-a-far-validator.md). Since its fix a challenge goes to three leaders at most, and the rounds of a round trip are counted as they pass.

**Attacked.** Among 40 real validators, an independent tester gave one links of 1.8 s. Its challenge was 9.4 s old at most. With only its uplink slow, among 48, that was up to 23 s, for the reason given in [B115](B115-transfers-at-a-far-validator.md).

**Found by** an independent attack on the challenges.
