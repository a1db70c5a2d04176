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
