# The guides, tried from outside

Can somebody who has read only the manual pay, keep books and change a seat? This was a short trial of the release build of ae0ab061, on three devnets of four validators.
It found no wrong result. Its inputs were small, and the machine was overloaded, so it confirms none of the figures for 50,000 payments. Each time is from one run, unless a range is given.

| Task | Result |
|---|---|
| `tessel pay`, 200 rows with random ids, amounts and tags, to new accounts | 0.3 s |
| `tessel pay --check`, one file saved or damaged in 60 ways | 37 gave the expected count and total. 23 were refused, 21 with a line's number and two as empty |
| `tessel pay`, 20 runs of a shuffled file that grew to 400 rows, 10 of them killed | The payee's statement had each row once |
| A statement of 1,000 entries, on a chain of about 440 blocks | 43 to 53 ms in three runs of `tessel history`, and 64 ms in the SDK |
| The SDK, packed and installed elsewhere: its queue, 1,000 orders with random ids | 0.8 s. Ordering them again paid nothing |
| Its feed of deposits, over 436 mostly empty blocks | 0.8 s, with the right sum |
| Its check of a receipt, and the event loop's longest delay in all these | 2 ms, and 57 ms |
| Every shell example of requests, passwords and shared keys | They ran as written. A wrong password was refused |
| `join`, `rotate` and `leave`, with epochs of 8 s | Each took effect. A second `join` and an early `withdraw` were refused before anything was sent |
| A devnet of bc055182, resumed and changed to 20 blocks a slot | Receipts from before and after verified together, and a statement spanned the handover |

## Rough edges, left as they are

- A payroll with an empty column added was refused because line 2 "has no id". That is safe, but does not name the cause.
- A receipt that `send` saved after 58 handovers took 169 kB, against 2.4 kB with none. That is 2.9 kB for each, where the manual says about 2.5.

## Not tried

Payrolls of 50,000, 500 kills, any kill of the SDK's queue, a feed at 10,000 transfers a second, a genesis of 1,200, a long chain, the Rust client by itself, the bridge, a browser, and `cargo install`.
