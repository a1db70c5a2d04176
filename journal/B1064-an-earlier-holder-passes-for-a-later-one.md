# B1064. A forgotten validator passed for a successor

**Fixed in part.** Found by a fifth independent test of [B1050](B1050-images-of-a-smaller-set.md)'s fix, by a model. Hearing successors on leavers' numbers caused it.

**How it showed.** A validator dies and is unseated. Over 31 epochs later its number goes to another, who leaves too. The first machine is then switched on, and calls for ever. At the next power cut of all, the members waited until it was stopped and they were restarted, or until they were vouched for. A key that was rotated out and left running did the same, once its seat had left.

**Cause.** A datagram that does not open under the last holder's key may be a later holder's or an earlier one's, and only the last holder's key was tried.

**Fix.** Under a number with no seat, the keys of the 16 holders before the last are tried too. A key has one seat in its life, so a datagram that opens under one of those is no successor's. It is still dropped.

**Why 16.** Anyone can forge such a datagram, and each key costs one decryption. So the cost must not grow with the chain's age.

**Left.** A node that still runs after 17 later keys have had its number makes the same wait. So does one that calls a host whose key has changed since, as another independent test by a model showed. Its datagrams are sealed for the earlier key, whose secret is gone, so they look just like a successor's. To ignore such datagrams would bring the fork back.

**An attempt at the rest, which was dropped.** A run named the epoch in which it began, in two of its five random bytes, with a `U` in the place of the `T`. A successor's run begins after the hearer's epoch, so any other could be ignored. It took eight lines in `seal.rs`, datagrams of both forms opened, and `known_b1064_` reported the bug mended. Three other tests then failed, since they play a successor with a chain of the first epoch. It was dropped for these reasons:

- An image boots the build that it had. To 71f73975 such a run names no chain, so it needs two datagrams from one caller to notice a successor. [B1063](B1063-two-ways-to-miss-a-successor.md) forked a chain through that very rule. The attempt would trade a wait for a wider B1.
- With the `T` kept, an earlier build's random bytes would pass for an epoch, and some true successors would be ignored.
- The nonce would have 24 random bits, where it has 40.
- It helps only once the forgotten node itself runs the new build.

Two other ways were weighed and not built. A call in the clear that clears its run could be forged by any validator, since all see a run, and would hide a true successor. A handshake with a fresh token has neither flaw, but needs the sender's address in the intake and an answer from the forgotten node. It belongs in a new version of the wire.

**Test.** `b1064_` in the network's `udp`. It was an expected failure before the fix. `known_b1064_` shows the rest.
