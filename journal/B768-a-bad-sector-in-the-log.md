# B768. A bad sector in the log fails every start

**Open.** Found by a model that read what the code assumes of Linux.

So does one in a body since the newest snapshot, or in a layer that every snapshot shares. The operator must move the store aside. No answer is wrong.

**Cause.** A read that fails is never a reason to go back, since B86 and B105.

**Considered.** Going back after a few tries. But a disk that fails for a minute looks the same, and the store may have the last copy of those blocks.

**Test.** `known_b768_a_bad_sector_in_the_log_fails_every_start`.
