# What does the pool cost the core thread?

**The problem.** Among 1,200 the cut took 23 ms of each round, for 4,900 transfers. With a backlog, each final block walked every transfer of every sender that it touched, and read every sender's account.
The aims were no step over 20 ms at 10,000 a second, and a cut of a few ms.

**What changed.**

- **A leader fills its block ahead,** on the executed parent, while that one's votes are under way, and adds to it every 15 ms. The cut adds the rest. That takes transfers as they come, so it starts afresh if room could be short,
  if a rival has outbid anything, or if the slot was guessed wrongly. Cutting early without adding would have made every transfer 110 ms older.
- A final block reads only the accounts that it touched. A sender whose first transfers were paid, and whose others all run, is not walked.
- A gap in nonces ranks by its three leading bits. Before, each paid nonce changed the rank of all that waited behind a gap.
- Credit and ids are hash tables. Credit had been two binary searches in each of up to 40 blocks.
- A lane is renewed 2,048 transfers at a time, from a cursor. Peers' old transfers are forgotten 4,096 at a time.

`cargo bench -p tessel-ledger --bench pool` has one node take, forward and cut everything, over 400,000 accounts. These are the median and the longest, in ms. Each row is one run, on a machine whose load was over 100,
where a repeat differed by up to 70%. **The later rows also have the wider state tree,** which is most of the gain in a whole cut.

| | Admit 1,000 | Renew | Cut all at once | Add the last 200 | Settle |
|---|---|---|---|---|---|
| 10,000 a second: before, twice | 6.3; 10.0 | 3.2, 5.4; 5.3, 8.7 | 10.5, 23; 17.8, 23 | | 3.0, 3.9; 4.0, 5.8 |
| With the tables, on the old state | 5.2 | 3.5, 5.2 | 12.6, 19 | | 3.6, 5.5 |
| Later | 3.0 | 1.5, 3.8 | 5.8, 15 | **0.5, 1.5** | 3.4, 6.0 |
| Twice the capacity: before | 10.5 | 26, 77 | 60, 90 | | 70, 142 |
| With the tables, on the old state | 6.6 | 31, 56 | 66, 89 | | 44, 90 |
| Later | 5.5 | 5.4, **40** | 30, **59** | | 28, **108** |
| A payroll every 2 s: before | 2.8 | 15, 24 | 24, 32 | | 22, 59 |
| Later | 1.8 | 1.1, 4.4 | 9.0, 18 | | 6.3, 12 |

The first rows' renewals also include freeing an old state, or the allocator's tidying after it. So the tables gain little without a backlog, and filling ahead is what shortens the cut.

**On real processes,** seven validators on `world` took 10,000 a second for 9 s. In one pair of runs the longest of the steps that can cut a block fell from 29 ms to 15.
The wait's p99 was 848, 862, 989 and 1,027 ms without filling ahead, and 856, 1,076, 887 and 994 with it, in turn. **That shows no gain,** and one of some tens of ms would be lost in that noise.

**Left.** With a full pool, steps still take 40 to 200 ms ([entry 136](136-payrolls-and-overload.md)). The profile is flat: cache misses in several ordered indices. The next step is a thread of the pool's own.
