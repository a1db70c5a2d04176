# B2027. `bridge redeem` refused a small receipt

**Found by** an independent test of the bridge, by a model.

**How it showed.** With `TESSEL_CHECKPOINT` set, `tessel send` saved a receipt that `tessel verify` took and `redeem` refused.

**Cause.** The bridge did not read that variable.

**Fix.** `redeem` and `freeze` do.

**Test.** `B2027` in the bridge's `delays`. It fails without the fix.
