# B324: a few needed askers

**Fixed for up to seven such validators,** by [entry 385](385-hops-that-were-wasted.md), and open for more that are under a third. What follows is from before that.

A validator on quick links heeds those who ask for its votes only if they are a third. When a third is dead, the quorum needs every
slow validator, however few. Unheeded, they get each certificate from a collector, and a block takes eight of their hops, not four. It costs time only.

Simulated on `world`. Each cell has the median time to finality and the median wait, in seconds.

| Dead, slow, and all | Slow links | 48dd9897, with twenty beats | As first landed | 309facac |
|---|---|---|---|---|
| 13, 5 and 40, on six seeds | 1.9 s | 8.0, 11.5 | 15.3, 20.5 | 8.1, 12.4 |
| 5, 2 and 16, on one | 1.9 s | 8.0, 11.0 | 12.8, 16.7 | 8.1, 11.7 |
| 5, 2 and 16, on one | 1.0 s | 4.4, 5.9 | 7.2, 9.6 | **7.2, 9.6** |

As first landed, one of the six seeds had nothing final for 20.6 s. Since 309facac a validator heeds every asker once a round has lasted five seconds, which on links of a second none does.
A lower threshold would let colluders in, who can drag a round for about three. **Not tried:** heeding askers while they are at most a few dozen, which costs little whoever they are.

The recovery table has no row with only a few slow validators, and [stops at the first final block](161-recovery-with-twenty-beats.md).
