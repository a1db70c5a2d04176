# B730. `forgetAfterDays: null` made the queue pay ids again

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** Options from JSON had `null` for never. The first pruning dropped all closed ids.

**Cause.** It was checked with `??`, and used through a default that `null` does not get.

**Fix.** Both use `??`, for every option.

**Test.** B730 in `sdk/test/orders.test.ts`. Seen to fail without the fix.
