# B1064. A forgotten validator passed for a successor

**Fixed in part.** Found by a fifth independent test of [B1050](B1050-images-of-a-smaller-set.md)'s fix, by a model. Hearing successors on leavers' numbers caused it.

**How it showed.** A validator dies and is unseated. Over 31 epochs later its number goes to another, who leaves too. The first machine is then switched on, and calls for ever. At the next power cut of all, the members waited until it was stopped and they were restarted, or until they were vouched for. A key that was rotated out and left running did the same, once its seat had left.

**Cause.** A datagram that does not open under the last holder's key may be a later holder's or an earlier one's, and only the last holder's key was tried.

**Fix.** Under a number with no seat, the keys of the 16 holders before the last are tried too. A key has one seat in its life, so a datagram that opens under one of those is no successor's. It is still dropped.

**Why 16.** Anyone can forge such a datagram, and each key costs one decryption. So the cost must not grow with the chain's age.

**Left.** A node that still runs after 17 later keys have had its number makes the same wait. So does one that calls a host whose key has changed since, as another independent test by a model showed. Its datagrams are sealed for the earlier key, whose secret is gone, so they look just like a successor's. A caller could name its epoch in the clear, but that is a new version of the wire, and was not tried. To ignore such datagrams would bring the fork back.

**Test.** `b1064_` in the network's `udp`. It was an expected failure before the fix. `known_b1064_` shows the rest.
