# B1057. Another chain that called the same addresses kept a power cut from ending

**Found by** an independent test of [B1050](B1050-images-of-a-smaller-set.md)'s fix, by a model. That fix caused it.

**How it showed.** Four operators drop out of a chain of thirteen, and found a chain of four on the same hosts and ports. At its first power cut all four returned with intact disks, and it stood until they vouched. The status wrongly said that the chain had gone on.

**Cause.** A datagram's clear header named no chain, so the other chain's validators passed for successors.

**Fix.** The last three bytes of a run are now a `T` and the first two of the chain's id. A stranger whose run names another chain is ignored. One whose run names none still counts, since a successor may run an earlier build, and a needless wait is better than a fork.

**Cost.** The nonce has 40 random bits, where it had 64. It repeats only if a clock has also gone back over an earlier run's sequence. One run in 256 of an earlier build seems to name a chain, and is missed as a successor, but several call. One pair of chains in 65,536 cannot be told apart, and nor can a chain that still runs an earlier build.

**Rejected.** A greeting that names the chain and the epoch would be exact. It is a new kind of datagram, which successors on earlier builds would never send.

**Test.** `b1057_` in the network's `intake`.
