# 615. What has been shown of orders, tags and spending keys?

The aim had five parts and three things to show. Someone who wrote none of it compared those with the journal and the code, and ran what was missing. "Now" is the code of [616](616-two-more-ways-to-pay-an-order-again.md). All processes of a run shared **three cores** of a virtual machine, which lost up to a quarter of its time to its host. Every chain was on loopback.

## Asked, and shown

| Asked | Shown before, and at which commit | Now |
|---|---|---|
| Each number is paid once, in any order. A repeat gets the first receipt, other terms are refused, and an order can be cancelled | [422](422-carrying-and-answering-orders.md), b48445ac; [560](560-a-strangers-trial-of-orders.md), 5990b580 | Shown again. Two ways around it were found or mended: [616](616-two-more-ways-to-pay-an-order-again.md) |
| State is paid for, and a number far ahead is paid | [420](420-orders-settings-and-pay.md), [421](421-building-settings.md), 53a5a3e6 | Its tests of the command line pass |
| Plain transfers are no larger, and no slower | 421: no larger. Executing is a tenth slower if one account in a hundred has settings, and a half if all do | **A miss,** and not measured again |
| Tags can be required, and an address carries one. The vault uses that | 560; the bridge's `epochs` and `payments` tests | Shown again, but for the bridge |
| A spending key can be replaced | 422, 560 | Shown again, below |
| Proofs, vectors, the feed, the pages, the contract, both checkers and the lab learn it | 421, 422, and tests of each | Both checkers were run again |
| The clients pay by number with no journal, and the guides teach that first | [476](476-paying-orders.md), ac194c47 | Shown again |
| Text ids have one payer, and one rule that a person can state | [475](475-one-rule-for-ids.md); [562](562-still-three-payers.md), 22fd94b0: three payers, and the guesses stay | **Not done** |
| Ordinary input is paid, and the other refusals are mended | 475; [561](561-cut-files-and-rounded-ids.md), 5f0464aa | Shown again, below. B832 and B1431 are its price |
| Every client works behind a balancer whose nodes lag | 476, 560 | Those tests pass. Python has the Rust payer, and no test of its own |
| A Python client, from a wheel | [504](504-a-python-client.md), 55cca1fb | Built, and its 27 tests and its example pass |
| 100,000 orders, each once, amid kills, a lost region and a handover | 476, with no region | Shown, in six runs of six |
| That at 10,000 a second, with a p99 within 1.2 s when all is well | 476: two runs of four, with four validators | **Not reached** on these cores |
| A key is replaced under load while a thief spends | 560 | Shown again |
| The first trial's jobs, by a stranger | 560, in part | Below |

## Eight workers

`cargo bench -p tessel-cli --bench orders -- 100000 RATE 2 VALIDATORS` now also kills, for good, as many validators as the chain can spare, and the workers that call those first. Others go on being killed, so the chain stands until each is back. The region is a set of processes, with no distance to it.

| Validators | Offered | Paid a second | p50, p99 | All at once | Amid faults | Kills of workers, and of other validators |
|---|---|---|---|---|---|---|
| 7 | 10,000 | 6,412 | 3.4 s, 8.9 s | 6,327 | 3,780 | 24, 3 |
| 7 | 10,000 | 4,903 | 7.1 s, 13.4 s | 5,771 | 4,669 | 19, 2 |
| 7 | 3,000 | 2,979 | 0.21 s, 0.33 s | 6,391 | 5,117 | 18, 2 |
| 4 | 10,000 | 7,321 | 0.90 s, 4.5 s | 4,176 | 7,931 | 13, 1 |
| 4 | 10,000 | 5,805 | 4.5 s, 11.3 s | 10,730 | 8,310 | 13, 1 |
| 4 | 10,000 | 8,815 | 0.72 s, 3.3 s | 9,800 | 7,162 | 14, 1 |

In each, the verified statement had all 300,000 orders once, with their own payees and amounts. Where one run was watched, the cores had no idle time at 10,000: the payers took 1.2, the four validators 1.1, and the host most of the rest. These figures are lower than 476's, from another day's host. The two commits were not run in turn, so that proves no loss and rules none out.

## The thief

| `blackbox/run orders-SEED` | The change took | The thief was paid before it | After it | Pending, and never paid |
|---|---|---|---|---|
| 1 | 0.36 s | 1,580 | 0 | 70 |
| 2 | 0.24 s | 1,510 | 0 | 70 |
| 3 | 0.33 s | 1,470 | 0 | 40 |

The load there is 500 plain transfers a second, and four workers' orders. A drill of `scenarios/load/orders` at edef8cbb, with worldwide delays, also kept every promise.

## The first trial's jobs

A compiler ran beside these, at a lower priority. The operator's jobs ran at edef8cbb.

| Job | At 71f73975 | Now |
|---|---|---|
| Three stateless workers, 30 withdrawals | 20 failed, 3 to 4 s | By `--order`, all paid, 2.1 s |
| Kill one, and retry elsewhere | 89 of 90 retries exited 1 | All 30 exited 0, each paid once |
| SDK workers with nothing shared, 30 orders | 10 paid in 90 s | By `Payer`, all, 3.6 s |
| 3,000 orders, six kills | 12.5 s, with a shared database | 9.4 s, with none |
| Python workers, 150 orders, twelve kills | 10 s, with a shared database | 10.0 s, with the wheel and none |
| 10,000 deposits, two kills; their statement | 2.3 s; 0.1 s | 3.9 s; 0.3 s |
| One stuck payment | Held up 100 | An order holds up none. A missing plain nonce still does, and `pending` does not name it |
| A leaked key | No remedy | A spending key is replaced in 0.2 s. An address's own key still has none |
| Refuse a deposit with no tag | Impossible | Refused in 0.06 s |
| A generated client | Returned `None` | Returns the receipt |
| Ids of 16 digits that count up | Every tenth refused | None of 90 |
| A till and a wallet in Chromium | Median 0.85 s | 0.53 s. The manual's wallet now fetches its nonce first |
| Join; restart; fail over by hand | 37 s; 8 s; 15 s | 41 s; 8 to 9 s; 15.5 s |
| A slow disk; a displaced validator | Looked healthy; stayed up | `status` exits 3; it exits |
| Install the SDK; its example; Python's | | 10 s; 3.6 s and then 0.8 s; 0.3 s |

**The trial's own verifier fails on a new chain.** It was written from `formats.md` for epoch 0 alone, and a chain now hands over in its first blocks. The changelog says so. With `--newest-rules` it passes, and the till was run so too. The bridge's example and the queue on Postgres were not run again.

Three payroll files were saved in 187 ways: one with tags, one with names, dates and notes, and one with `#1001` and a department. None was misread, and 107 gave the same payments. The rest were refused, with a line and a cause. They were damaged, or had an exponent, a separator of thousands, a unit, or a row of totals.

## What went

**The clients are no smaller.** The journal and the queue have 5,758 lines, and had 5,749 at 71f73975. Two reports and one option were merged, which saved about 10 lines, and 616 added about 260.
A search for functions that nothing calls found one, which is public. One for repeated runs of four lines found only fields and options. What orders make needless is text ids themselves, and programs that follow the manual of 0.3.0 use those.

So of the known issues that orders were to close, B511, B700, B706, B714, B737, B864 and B1161 **stay open for ids.** A payer by number meets none of them. B1563 is closed.
