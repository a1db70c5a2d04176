# B768. A bad sector in the log failed every start

**Fixed.** Found by a model that read what the code assumes of Linux.

So did one in a body since the newest snapshot, in a recent pack, or in a layer that every snapshot shares. No answer was wrong.

**Cause.** A read that fails was never a reason to go back, since B86 and B105. A disk that fails for a minute looks the same.

**Fix.** The node notes a file whose read fails twice in a row, which it cannot do on a disk that fails as a whole. At the third opening the bad pages of that file read as zeros, and are mended as rot is. A start makes those three openings itself, a second apart.
The only validator of a chain does not give up its log or its headers unless it has an upstream, since nobody could give them back.

**Test.** `b768_the_third_start_goes_back_before_a_bad_sector_unless_nobody_could_give_the_rest`, which is `known_b768` turned round.
