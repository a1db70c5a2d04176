# B678. A devnet never resumed once a validator had left

**Fixed.** Found by an independent test of the operator's tools, by a model.

The chain was live, but the command wrote no `nodes.json`.

**Cause.** It waited for every founder to serve, and one with no seat follows nobody.

**Fix.** It passes over those, and leaves them out of `nodes.json`.

**Test.** `b678_a_devnet_resumes_without_a_validator_that_has_left`.
