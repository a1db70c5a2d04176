# B1182. After blocks were given up, the index hid the transfers of those that took their heights

**Fixed.** Found by an independent test of the runbook, by a model.

**Seen.** A lone validator's store went back, and its operator gave the lost blocks up. After the next restart a new, paid transfer got `not_found`, and its payer's statement left it out.

**Cause.** A file of an index names only the heights that it covers. One that was written before the damage counted for the new blocks, so their entries were never built again.

**Fix.** An opening writes anew, without them, each file of either index that covers heights above the last final header. It does so while statements are off too, since a second test showed that they could be turned on again later. Spans need nothing, since what they give is checked against a header.

**What failed.** At first it deleted such a file. That also dropped the entries of old bodies that were lost, whose transfers then got `not_found`, as an independent test by a model showed. It now does that only if the file cannot be written anew.

**Cost.** The start after a store has lost headers waits for that writing. An index that this has harmed already is mended by removing `store/index` and `store/statements`.

**Test.** `b1182_` in `crates/store/tests/statements.rs`, and the tester's script on a real node.
