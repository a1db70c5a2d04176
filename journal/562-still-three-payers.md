# 562. Can text ids have one payer, and one rule that a person can state?

The aim was one payer in the client crate, and a short rule in place of 858 lines of guesses. There were three conditions: what the tests guard is not paid twice, ordinary input is paid, and stored journals protect as they did. **No step was found that meets them and leaves less code, so none was made and no line went.** [475](475-one-rule-for-ids.md) came to the same end. This adds numbers.

## The rule

Both clients' tests share 70 pairs of ids that must be taken for one payment, and 42 that must both be paid. These rules each fit in a sentence, and would apply only to equal payments:

| Two ids are alike if | Paid twice, of 70 | Refused, of 42 |
|---|---|---|
| They are the same bytes | 70 | 0 |
| Their letters and digits are the same, but for capitals and leading zeros | 44 | 3 |
| The same, word by word | 50 | 2 |
| They differ in their pattern of digits, letters and signs | 5 | 17, and `10` after `9` |
| Always, within a week | 0 in that week | 42, and every count |

A rule that passes has to read dates, numbers and code pages. With stored names that is the SDK's 500 lines, and the guesses would stay beside it for the journals that hold only hashes. To drop them there would pass every test, since the tests write their journals with the present build, and would still pay users' old ids again.

## The payer

This is from reading, and nothing was built.

- `send --id` could be a payroll of one row. That removes about 250 lines from `send` and the journal. But the payroll's payer would have to learn an exact fee, hurrying while another command runs, `--nonce`, `--again`, `--valid-for` and `--failure`, and `send` would keep its own for payments with no id. A search of the batches also opens every file, and each `send` would add one.
- To move either into the client crate removes nothing.
- The SDK's queue has another journal, with marks on the chain, which must open for good.

What would shrink it is to stop taking new text ids in a later release, and keep only what finishes the open ones. That breaks programs that follow the manual of 0.3.0.
