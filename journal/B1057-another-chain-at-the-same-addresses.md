# B1057. Another chain that calls the same addresses keeps a power cut from ending

**Open.** Found by an independent test of [B1050](B1050-images-of-a-smaller-set.md)'s fix, by a model. That fix caused it, and is kept, since the fork was worse.

**How it shows.** Four operators drop out of a chain of thirteen, and found a chain of four on the same hosts and ports. At its first power cut all four return with intact disks, and it stands until they vouch. The status wrongly says that the chain has gone on.

**Cause.** A datagram's clear header names no chain, so the other chain's validators pass for successors.

**To try.** Draw some bits of each run's number from a hash of the chain's id and of its other bits, and count only strangers whose number bears that out. That leaves fewer random bits in the nonce, and misses successors on earlier builds.

**Test.** `known_b1057` in the network's `intake`.
