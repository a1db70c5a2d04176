# Tests that changed with the fixes of B148, B706 and B1090

A second reader found them as strict, but for some points. For those, the first B148 counts the payments early again, B511 allows only one seal, and two tests are new: of a backup in the middle of a batch, and of the fee between two plans of one run. No test has a payroll's fee fall.

| Test | Before | Now | Why |
|---|---|---|---|
| The SDK's "a journal of … opens whole", and B133 | A paid order's receipt was read with a client that had no node | The client proves the wallet's nonce. B133 asks for one order before it counts the reads. The assertions are the same | [B148](../B148-a-backup-of-a-lost-history.md): no receipt is given until that proof |
| The SDK's first two B511 | The journal had one entry for each block, and two more | It has as many up to its last payment. Its node, which denies look-ups, now takes batches | Those tests make `reconcile` guess, so a seal follows |
| The first B148 | The restored backup was asked at once | It is taken through the guide's steps, and the payments are counted at the end | It now blocks on `nonce` first |
| `known_b148` | Two orders shared a receipt | `reconcile` refuses that backup, and an older one gives each order its own | It is mended |
| `known_b706_commands_that_share_no_file_…` | Two commands could sign one transfer | The same assertions, as an ordinary test | That no longer gives both a receipt. Two new `known_b706_…` show what is left |
| `b1059_…` in `pay/plan.rs` | It tested a function that kept the fee while any row was paid | One in `journals` tests the program | That rule was [B1090](../B1090-a-payroll-that-trickled.md) |
