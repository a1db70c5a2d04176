# Tests changed for statements and payrolls

| Test | Old | New | Why |
|---|---|---|---|
| `screening::b182_…` | Every route must refuse `height` | `/v1/balances` must refuse `slot` instead | That new route takes `height` |
| `secrets::b181_no_option_…` | Passed over a command that has subcommands | Also tries such a command's own arguments, and gives `watch` a `--from` that the chain has not reached | `history` now has both. `watch` would run for ever |
| The command line's `Gateway` | Lost only `POST /v1/transfers` | Loses batches too | `pay` sends batches through a gateway |
| The node's `Stage` | Added up each voter's signature | Signs once with the sum of their keys | The certificate is the same, and a benchmark needs thousands |
| schemathesis | | The five new routes may answer 400 to what their schemas allow | A schema cannot say which strings are dates, cursors or lists of addresses |

## Second reading

By a reader who wrote none of these changes, from the diff. The first four are as strict, and `b181` and the `Gateway` cover more than they did.
The exception in schemathesis is for new routes only. It would not notice one of them refusing a good request, so their own tests must.

## A header for the payroll that is killed

`rows_are_paid_once_through_kills_at_any_moment` failed once, on a busy machine. Its first command had ended before the kill, so its second file held only rows 1,500 to 2,999, whose tags all have three digits.
Without a header `pay` refuses such a file, as it should, since `1,500` could be one amount ([B331](../B331-a-stray-comma-in-a-payroll.md)). 939c4fe3 refuses those rows too, and takes them under a header.
The test's files now have the header. Its rows, seed, kills and checks are the same. A second reader compared the two versions, and found only the header added.
