# 151. Paying a file once

## The problem

50,000 payouts by `tessel send` would take about 14 hours, where a program on the Rust client took 9 s and could not be run again safely.

## Options

| Option | Why or why not |
|---|---|
| Run `send --id` for each row, many at once | Three synced files for each row in each of two places, and a search of all open tries for each: minutes at best. Not built |
| Give row K the nonce N + K, and note only N | No journal to speak of. But one edit of the file, or one other payment from the wallet, breaks it |
| A journal of its own | An id paid by `send` would be paid again by `pay` |
| **The same journal, a thousand tries to a file** | Chosen. `send --id` copies what the batches say of its id into its own files, and goes on as before. Both use one function to judge an answer |

One rule gives the guarantee: a row gets a new transfer only once it is proved that each earlier one can never be paid. `send` also signs rivals with the same nonce, to raise a fee.
`pay` does not, and gives its transfers a life of a minute instead, after which one proof of the payer's account shows them all expired.

Every trouble ends the pass, and the next starts from a proof of the account, as a new run does. So the code that recovers from a kill runs at every refusal.

## Traps

- Two ids with equal terms, in two runs within one slot, would be signed as the very same transfer, and both would claim its receipt. A batch therefore takes a last valid slot that no try with any of its nonces has.
- A pool refuses a transfer without the opening fee until the payee's account is final. A new payee's later rows wait for the next pass, so that the fee is burned once.
- An id that saving has changed would be paid again. So ids like `1.23457E+15` or `12.0`, ids that are not UTF-8, and rows that may be commented out are refused. `007` saved as `7` cannot be noticed.
- Of 110 variants of two files, as people and spreadsheets save them, two changed an id silently: `1001.0`, which is now refused, and one in full-width digits, which counts as another id. One refusal named the wrong cause, and was mended.
- With no header, `a,ADDRESS,2,500` is an amount and a tag, whatever was meant. `--check` shows the total.

## Kills

Four validators and a follower ran with slots of 1 s. `pay` was killed 500 times, within 0.7 s of its start, while its file grew and was shuffled. Before a tenth of the runs, a `send --id` for one of the rows was killed too.
Meanwhile nodes were killed or paused 30 times. Rows were equal in threes. By the whole blocks of the feed, **269,380 rows were ordered and the same 269,380 were paid.** Each node's `tessel history`, and a `tessel watch` that ran throughout,
gave exactly those transfers in order. That was one run, by a script that was not kept. `KILLS=500 cargo test -p tessel-cli --test user rows_are_paid` does the same without the nodes' faults.

## Times

The whole command, with a devnet of four on the same eight cores, in seconds. The machine's disk was shared.

| Rows | Four blocks and 2 MB in a slot | Twenty blocks and 8 MB, and a faster node |
|---|---|---|
| 1 | 0.40 | 0.06 |
| 100 | 0.86 | 0.24 |
| 50,000 | 8.7, 8.6 | 2.5, 2.5, 2.6 |
| 50,000 that open accounts | 10.7, 10.5 | 3.0, 3.1, 3.0 |
| 50,000 that are paid already | 0.26 | 0.36 |

The journal took 233 MB for 300,101 rows, most of it their paths. With it, a `send --id` took 0.07 s.
