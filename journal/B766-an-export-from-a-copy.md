# B766. `signer export` worked on a copy of a running home

**Fixed.** Found by an independent test of the operator's tools, by a model.

The history was out of date at once, and the node went on signing. The same test found that `signer` called a newcomer "Validator 50204", and that the runbook's move left out its `--follow`.

**Cause.** The machine's mirror vouched for the copy, and only the copy was locked and retired.

**Fix.** An export needs the record to be in the file that it was written to. A newcomer is "This validator", with a null number, and the runbook names the option.

**Test.** `b766_a_copy_of_a_home_exports_no_history_while_the_original_can_sign`.
