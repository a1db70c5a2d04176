# Tests that changed with the rule for ids and files

See [475](../475-one-rule-for-ids.md).

| Test | Before | Now | Why |
|---|---|---|---|
| `b610_…` in the command line's `ambiguous` | Three files whose last row has all its cells and no line break were refused | They are gone, and one whose only row is shorter than its header is added | **Weaker.** They are ordinary files, and `b1430_ordinary_files_are_paid` requires that they are paid |
| `b832_…` | No cut at any byte changed a payment | No cut after the first line and before a row's last cell does | **Weaker,** for the same reason. A new `known_b832` shows the loss, and that the id is not paid twice |
| `known_b1161_a_rare_letter_…` | The lost letter was Greek | It is Chinese | Greek and Cyrillic letters are now tried |
| `the_guide_works_as_it_is_written`, in `payroll` and in `wallets` | The guides paid ids, in the file's order | They pay orders, in any order, with the fees for a change and a record. The CSV ends with `order`, and the shop refuses an untagged payment until it allows those again | The guides changed |
| `b1110_…` in the client's `handovers` | | Its liar is a function, which a test of orders shares | The same assertions |

## Second reader

The first two rows were read, after [entry 561](../561-cut-files-and-rounded-ids.md). They are weaker because the product takes more files, and `known_b832` shows exactly what is lost.
A cut within the last cell is refused again where the rows above show it, and with `--total` every cut at any byte is, which is as strict as the old test.

Another has read the last three rows, and finds them fair. `known_b1161_…` shows the same loss, and `b1110_…` has the same assertion. The guides' tests still pin every balance.
Only the order of the first two payments is free now, as that of orders is. Paying by ids is no longer run from a guide, and has the rest of `payroll.rs`.
