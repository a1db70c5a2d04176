# A test that changed when `pay` began to check the funds for orders

See [B2010](../B2010-a-check-that-passed-short-funds.md).

| Test | Before | Now | Why |
|---|---|---|---|
| `orders_for_which_the_funds_run_out_…`, in the command line's `orders` | `tessel pay` paid one of two orders that the wallet could not both cover | The Rust client's `pay_all` does, with the same assertions. `tessel pay` finishes them after the top-up | The command now pays neither, which `b2010_…` requires |

A second reading was made, by a model that had not written this change. The test no longer showed that `tessel pay` counts the paid order, and names the other with `insufficient_funds`. It now requires that again, before the top-up.
