# B502. A newcomer missed its epoch's first block

**Fixed.** In 18 of 19,656 scenarios with seats, a newcomer executed that block 0.5 to 1.6 s after it was proposed. [195](195-testing-seats.md) had seen this once.

| Cause | Cost | Fix |
|---|---|---|
| A follower polls one upstream every 200 ms, and that one may be far off, or silent | It heard of the handover up to 1,264 ms late | It polls three while the highest justified block closes the epoch or trails |
| The proposal came while it still followed, and so was dropped | It had the block only when the leader repeated it, after 500 ms | On taking its seat it asks three peers for the round's proposal |

The two fixes were not measured apart. With both, a needed newcomer votes within 300 ms of the proposal in each of 24 seeds on `lan`. Without them at least seven took 501 ms.

**Cost.** A follower polls three times as often for about one round in an epoch, and for as long as a closing block stays short of finality.

**Test.** `b502_a_newcomer_votes_for_its_epochs_first_block_within_the_pause_between_two_polls`.
