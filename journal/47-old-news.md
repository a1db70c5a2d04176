# What can be held against a steward

The third audits made finding 3 work again, one slot later. The mend in [40](40-forgetting-and-clocks.md) asked a steward for the block of two slots ago,
which assumed that this block had been public for a slot. Colluders that lead twice in a row hide it, and show its certificate just as
the stewards decide. **The tests missed it** because `capture` had one timing, and the mend was fitted to that.

`capture` now has a lag, from one to five slots. With a lag of two and 17 of 52 validators, 69 of 160 transfers were paid in seed 7 of
`audit-late-capture`, and `inclusion` was broken. It needs a lucky draw to start: seeds 3 to 6 and 8 broke no promise in 80 s.

Colluders choose when a certificate is shown, but not how long it has been known. So a certificate now counts against a steward only once it has been known
for a slot. That holds for the steward's own decision, and for the voters' passing it over, which two blocks shown at once could otherwise bring about.

The price falls on a steward that really was cut off. All that it learns on its return is news, so it stands, and displaces a stand-in too late.
So a block that is far enough back counts at once. Runs over five slots, with 40 validators and 100 seeds a row:

| Option | `swap`, crash, `fixed` (of 100) | None faulty, or crashed (of 3,200) | Byzantine on `world` (of 400) | Byzantine on slow links (of 1,200) |
|---|---|---|---|---|
| Before | | 1 | 0 | 241 |
| Ask for the block of three slots ago | Dropped on paper: it treats one lag | | | |
| Known for a slot, or 8 slots back | 24 | 35 | 0 | Stopped |
| Known for a slot, or 5 slots back | 8 | | | |
| **Known for a slot, or 4 slots back** | 0 | 1 | 0 | 239 |
| Known for a slot, or 1, 2 or 3 slots back | 0 | | | |

The first guess was 8, as further back than any hidden chain could reach. Four is the most that cost nothing, and is also where a stall begins.
A steward that always stands was not run, since 8 already cost too much.

With the mend, every transfer was paid and no promise broken in these runs:

| Byzantine | Lag | Seeds | Median wait | Slots missed |
|---|---|---|---|---|
| 39 of 120, for 240 s | 2 | 1, 2, 3 | 7.7 to 9.6 s | 9 to 14 of 60 |
| 17 of 52, for 80 s | 2 | 1, 3, 7 | 7.4 to 10.9 s | 3 to 6 of 20 |
| 17 of 52, for 80 s | 3, 4, 5 | 1, 3, 7 | 7.2 to 8.3 s | 4 to 6 of 20 |

**What is not shown.** Lags of three and more did not keep the lead under the old rule either (seed 3), so they say little about the mend. A block
that is hidden for four slots still counts at once. We argue that this cannot be kept up, since the chain is then stalled, and only small blocks get votes, which travel with
timeouts. That is not proved, and the spec leaves out the roll call. A steward that cannot fetch a block within a slot is still passed over.
