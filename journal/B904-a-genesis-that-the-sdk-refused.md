# B904. The SDK and the black box refused every new chain

**Fixed.** Found by tests of other fixes, before any release, by a model.

**How it showed.** Both refused a genesis under version 7 of the rules.

**Cause.** The fix for [B665](B665-longer-epochs-free-a-deposit.md) made that the default, and missed their own lists of versions.

**Fix.** Both take it. Earlier SDKs still refuse such a genesis, but follow a chain that changes to version 7.

**Test.** Every test of theirs that founds a chain.
