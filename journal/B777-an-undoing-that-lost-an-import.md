# B777. Undoing a `forget` did not save imported eras

**Fixed.** Found by an independent test of the fixes to the operator's tools, by a model.

After an import, a `forget` and `--below 1`, the next start pruned them.

**Cause.** The fix of B638 took those heights off the list of imports at once.

**Fix.** They stay on it. A node passes over those that are given up anyway.

**Test.** `b638_b777_what_is_imported_stays_on_a_node_that_prunes_until_it_is_given_up`.
