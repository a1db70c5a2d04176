# Tests that changed when doubts began to stop a file

See [700](../700-a-doubt-stops-a-file.md). All are in the command line's `ambiguous` and `orders`.

| Test | Before | Now | Why |
|---|---|---|---|
| `b610_…`, and `b832_a_file_that_is_cut_anywhere_…` | Weakened, by [ordinary-input](ordinary-input.md) | As in 0.3.0, and four more files are cut under a total | Stricter |
| `b832_a_cut_within_the_last_cell_…` | Four cuts were refused, and their whole files, with no last break, were read | Those cuts, all shorter ones and the whole files are refused, and each is read with a break | Reversed on purpose |
| `known_b832_…within_its_last_cell…`, `known_b1431_…` | Showed the loss | Gone. `b832_…` and `b1431_…` require the refusal | Mended |
| `b1430_ordinary_files_are_paid` | Three files ended in an open amount or tag | They end in a note, a payee and a quote | Reversed on purpose. `b610_…` requires that the old ones are refused |
| `b1430_ids_that_count_up_…` | One by one, all with equal terms | One by one with different amounts, and in two files with equal terms | An equal payment under `…010` after `…009` is B1431 |
| `b1430_an_id_that_lost_its_last_letter_…` | `caf?` and `7` were paid with another amount | `b2100_…` requires that they are refused, and paid to another payee | Reversed on purpose |
| `b1431_an_id_whose_last_digit_…` | The round id was paid with another amount | It is paid to another payee | The same |
| `b1770_…`, and `a_file_whose_numbers_may_have_changed_…` | A file with `id` and `order` was refused only for a paid order, and otherwise paid | It is always refused | B2001 |
| `a_file_of_orders_is_finished_…` | Its second file ended in an order, with no break | It has the break | That file is now refused |

A second reading was made, by a model that had not written these changes. It found five places that had lost a check, and tightened them:

- `b832_a_file_that_is_cut_anywhere_…` had dropped the quoted file in which both rows have tags. It is back.
- `b610_…` had near relatives of two of the three files that left `b1430_ordinary_files_are_paid`. It now has those two as well.
- The new `known_b832_…` asserted only an exit status. Like the one that it replaced, it now requires what is paid, and that the whole row is then refused.
- `b1431_an_id_whose_last_digit_…` now requires the refusal of the row that it used to pay.
- The file with both columns, and the one that ended in an order, had only been taken out or mended. Their tests now require their refusal.

The rest are as strict, but for `b1430_ids_that_count_up_…`, whose equal payments were reversed on purpose.
