# B134. A validator whose uplink alone was slow missed leader after leader

**How it showed.** Among 48 real validators, one took 1.95 s to be heard and 0.1 s to hear. Transfers that were handed only to it waited up to 15 and 22 s.

**Cause.** [B115](B115-transfers-at-a-far-validator.md)'s fix goes by the hop, which the rules measure only once a round looks late. None did.

**Fix.** It also times the question that it puts to one random peer in each slot, and goes by the quickest of the last four answers.

**Test.** `a_validator_whose_uplink_alone_is_slow_reaches_the_leaders_in_time`, in the replica's `cluster`.

**Cost.** No message more. It takes four slots or more to notice. A third of slow or lying peers make it aim too far ahead about one slot in 80.

**Attacked.** None of 360 transfers then waited over 12 s. With 10% loss, and only 10 s after the link had slowed, an independent tester had 15 of 120 wait up to 19 s.

**Found by** an independent tester of earlier fixes.
