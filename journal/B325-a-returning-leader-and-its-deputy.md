# B325: a returning leader and its deputy

**Open.** Three of 1,000 random scenarios failed the check that an honest leader's block is valid everywhere within a second: 161000143 and 161000251 at 92199bc5, and 161000740 at 70997b8e. Nobody was Byzantine.

In each, the traces show a leader and its deputy proposing within 62 ms of each other, and the round being skipped. In two the leader had resumed under 2 s before, and in the third it had been cut off for five minutes.
Some had heard that it could lead again, and some had not. That cost 0.8 to 4 s, and nothing else. The rules allow it, and the check does not. Neither was changed.

It has no test. The three seeds pass at b7ab162e, by a change of timing and not of that rule. 

A validator now [declines its turns](182-a-third-that-limps.md) for four rounds after it was unable to lead, which `l14_declining.txt` shows. It stays open until a thousand random scenarios have been run with that.
