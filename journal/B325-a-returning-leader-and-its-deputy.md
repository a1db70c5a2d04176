# B325: a returning leader and its deputy

**Open.** Three of 1,000 random scenarios failed the check that an honest leader's block is valid everywhere within a second: 161000143 and 161000251 at 92199bc5, and 161000740 at 70997b8e. Nobody was Byzantine.

In each, the traces show a leader and its deputy proposing within 62 ms of each other, and the round being skipped. In two the leader had resumed under 2 s before, and in the third it had been cut off for five minutes.
Some had heard that it could lead again, and some had not. That cost 0.8 to 4 s, and nothing else. The rules allow it, and the check does not. Neither was changed.

The three seeds pass at b7ab162e, by a change of timing and not of that rule. 

A validator now [declines its turns](182-a-third-that-limps.md) for four rounds after it was unable to lead, which `l14_declining.txt` shows.

**Since then,** 2 of 20,160 plain scenarios and 24 of 19,656 with seats lost a block in this way ([167](167-forty-thousand-scenarios.md)). Eight of them were read, and the rest were sorted by their timing.
Most came within 1.4 s after a handover. A returning validator crosses, and may lead at once. Its peers forget that it had declined, but some then get its last answer of the old epoch, and appoint its deputy.

**Tried, and not kept.** Both sides carried the declined turns across the handover. These are the sums over 200 runs in which one of five returns shortly before a handover:

| | Rounds with two proposers | Skipped rounds | Final blocks |
|---|---|---|---|
| As it is | 19 | 11 | 10,265 |
| Carried across | 0 | 18 | 10,272 |

That silenced the check in 12 of 13 seeds, and lost more rounds.

**Test.** `known_b325`.
