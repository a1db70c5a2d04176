# B745. After a flipped bit in the log, some receipts got 503

**Not reproduced.** Found by the black box's `any_bit`.

**Seen.** Once in each of runs 12 and 13, and 43 times in one run with seed 316120, whose record is gone.

**Cause.** The single ones were a rotten body at a node with nobody to ask, for which `busy` is the right answer. The 43 are not traced. That seed held on the old program and on the new one, with 200 flips each. [B636](B636-a-loss-from-before-the-start.md) would make the story's repair fail, if the index meets the rot before the replica first looks. But too few flips hit a body for that to explain 43.

A third run of that seed held too. No one flip was found that withholds more than one block, while 43 is near half of the flips that ask for receipts. That points to the copy which all of them start from.
The story takes it from a running node, so a fold or a merge of the index could have spoilt it. This is a guess.

**Tests.** None shows it.
