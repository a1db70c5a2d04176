# B1079. The manual let a rotated node go while it had the last copies of old blocks

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** The only validator of a chain changed its key, and stopped the old node once that had left, as the manual allowed. No node then gave the older receipts.

**Cause.** A candidate prunes like a follower, and fetches its eras only once it is seated. The steps of a rotation did not wait for that.

**Fix.** The manual and the command's answer say to keep both nodes running until the new one lacks no block. The old node prunes none of them meanwhile.

**Test.** The tester's control on real nodes follows those steps, and keeps every receipt. No test in the repository checks the wording.
