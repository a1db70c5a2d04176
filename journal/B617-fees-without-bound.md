# B617. The relayer's fees rose without bound

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** After 70 s of "underpriced", a transaction paid over 200 times the going tip.

**Cause.** That answer lifted the cap.

**Fix.** Each fee has its own cap of four times the going one. `maxFeePerGas`, which is a limit and is not paid, may reach eight times to replace an earlier run's offer. While the base fee outruns an offer, the tip may rise up to the going limit, since pools want both raised. The price paid then stays under three times the going one.

**What is left.** An earlier offer with a higher tip is not replaced. After ten minutes the error says so.

**Test.** B617 in `bridge/test/evm.test.ts`. Seen to fail without the fix.
