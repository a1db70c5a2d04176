# B1060. On small blocks, one payroll shut out other payers at its fee

**Fixed.** Found by an independent test of [early refusals](375-refusing-early.md), by a model.

**How it showed.** About six slots into one wallet's long payroll, its node answered `busy` to other payers at the same fee, for 22 s to over 50 s on end. At c6322c46 they were accepted, and waited 14 to 61 s.
The clients of all other nodes waited as long.

**Cause.** A payroll's rows [count as if they had come one by one](136-payrolls-and-overload.md), but were put back by four slots at most. After that time its whole tail outranked every newcomer.
It was overdue too, so the node refused all at its fee. That takes more than a slot's worth of rows, and so small blocks.

**Fix.** A row may also be put back by as long as its waiting earlier nonces would need in a quarter of the blocks. So others pass a payroll of any length, and it keeps about a quarter however many of them come.
Such a payroll is no longer overdue, and refuses nobody else. Its own wallet is told `busy` at the same fee once it has three slots' worth waiting, of which the first has been left out of a slot.

Each of these runs had 200 kB in a slot, a payroll of 40,000, and 25 other transfers a second. The longest waits:

| | Other payers | The payroll |
|---|---|---|
| Seven simulated validators on `world`, before | 45 s | 71 s |
| After | 1.9 s | 73 s |
| Four real validators on `lan`, before | 50 s | 68 s |
| After | 1.5 s | 71 s |

**Rejected.** Taking the other payers and leaving the order as it was would have them wait for the whole payroll again. Giving a long payroll half of the blocks was built first, but two wallets could then fill them, where the threat model says four.

**Cost.** While others would fill the blocks, a payroll of many slots takes up to four times as long as it did, so more of it can expire. Four at once, or leaders that pay under a quarter of what blocks hold, are an overload, and nodes refuse all at that fee as before.

**Tests.** `b1060_…` in `crates/ledger/tests/ledger/backlog.rs` with the three after it, and in `crates/lab/tests/forwarding.rs`.
