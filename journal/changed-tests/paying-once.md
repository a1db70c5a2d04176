# Tests that changed with the journal of payments

No second reader has checked these yet.

| Test | Change | Why |
|---|---|---|
| `nothing_is_sent_without_a_journal_that_can_be_read_and_written` | The new journal must first refuse, and then pays with `--reconciled 1` | It required what B604 did: an empty journal paying an id that is equal to an earlier payment |
| `an_equal_transfer_from_elsewhere_may_have_paid_an_id` | Its second round has `--reconciled 2`. No assertion changed | The first round's payment from elsewhere is equal to the second round's id |
| `notes_are_removed_once_they_are_old_and_an_ids_receipt_stays` | It looks for the claim under its new name | B608 |
| The story `typed_payrolls` | Two files that it wanted read must now be refused, and are read once they have a header or a last line break | `b,dev:2,900,123` may be 900,123 (B701), and a last `900` may have been longer (B610) |
