# A test of terms that showed nothing

[Entry 565](../565-terms-as-built.md) has the rules. In `lab/tests/terms.rs`, `packers_that_show_the_incumbent_no_batches_or_others_do_not_end_its_term` had colluders who turned after 6 s.
By then their lanes' real keys were known, so all that they signed anew was dropped, and no batch was named.

They now lie from the start. The test also requires that the incumbent asked for a batch, or showed a rival version. With the late turn put back, that fails. The seeds, the load and the other assertions are the same.

**A second reader finds it stricter,** by reading. No honest validator sends `Rival`, but a `Want` could also be an ordinary repair. So the first case's proof that the attack bites rests on the run with the late turn, which the reader did not repeat.
No test now has packers that turn late, since those can sign nothing that is believed.
