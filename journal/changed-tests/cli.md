# Tests of the command line that were changed

No limit, timing, workload or seed changed. Each still asserts all that it did.

| Test | Old | New | Why |
|---|---|---|---|
| `devnet::commands_that_are_given_one_nonce_never_sign_one_transfer` | Ran equal `send`s that end undecided, and required a new transfer of each | The same, with `--again` | Without it the second command now resends the first one's transfer, as B178 asks. `once::` tests that case |
| `devnet::a_command_that_cannot_write_every_note_heeds_the_others_or_refuses` | Took the first folder in `~/.local/state/tessel` for the wallet's | Passes over `nodes` | The pins are there now |
| `devnet::wallets_pay_…`, `offline::every_published_proof_is_judged_as_marked`, and the SDK's `verifyOffline` | `verify` of a failure proof | With `--kind failure` | B176. `offline::b176_…` requires exit 1 without it |
| Three tests in `founding::`, and `deploy/package/check*` | `dev:K` on a chain of another name | Its address, or the name `devnet` | B180 |

## Second reader

By reading: as strict. Each option that was added selects the behaviour that used to be the default, and the new default has a test of its own.
