# B2267. A run of refused rows makes the good ones each buy a record (open)

**Found by** an independent test of the clients, by a model.

**How it showed.** In each page of 256 orders, the first 128 lacked a tag that their payee requires. The 512 good rows burnt 12,062 and 15,542 in two runs, where 632 would do. Release 0.4.0 was no better. Each row is paid once, and within `--max-fee`.

**Cause.** By reading: `Turn::fail` lets two orders take a refused one's turn to buy the record, and nothing takes those turns back.

**Still open.** No fix was tried, and no test shows it. A cap on the turns would bring back some of B2015's slowness. Better, a payer could remember who requires tags, and give no turn to an untagged order for such a payee. Until then, `pay --check` names those rows.
