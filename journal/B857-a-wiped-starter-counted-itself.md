# B857. A wiped starter counted itself towards everyone

**How it showed.** Two images of four and one who had been away rightly waited, after [B853](B853-a-lost-disk-counted-for-everyone.md). The fourth had a new disk, had heard all three, and gave a balance from before its own receipt.

**Fix.** A starter counts itself only if its own answer would count.

**Test.** `l12_witnesses.txt`.

**Found by** an independent attack on the rule, by a model.
