# B1064. A forgotten validator can pass for a successor

**Open.** Found by a fifth independent test of [B1050](B1050-images-of-a-smaller-set.md)'s fix, by a model. Hearing successors on leavers' numbers caused it. That is kept, since the fork was worse.

**How it shows.** A validator dies and is unseated. Over 31 epochs later its number goes to another, who leaves too. The first machine is then switched on, and calls for ever. At the next power cut of all, the members wait until it is stopped and they are restarted, or until they are vouched for.

**Cause.** A datagram that does not open under the last holder's key may be a later holder's or an earlier one's.

**To try.** The handovers have every earlier holder's key, so each could be tried.

**Test.** `known_b1064_` in the network's `udp`.
