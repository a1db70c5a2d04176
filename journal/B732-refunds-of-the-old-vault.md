# B732. `bridge refunds` listed an earlier vault's deposits

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** After a vault was moved over, `FILE.left` stayed, and an old deposit was refunded twice.

**Cause.** Its lines were not checked.

**Fix.** Only transfers of this chain and this vault count.

**Test.** B732 in `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
