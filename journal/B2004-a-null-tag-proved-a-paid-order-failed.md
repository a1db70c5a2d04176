# B2004. The SDK took a proof of failure for an order that was paid

**Found by** an independent test of the ledger and its proofs, by a model.

**How it showed.** A lying node answered a second signing of a paid order with its true receipt as the rival, and spelled the absent tag as `null`. `client.send` returned `paid: false`. `tessel verify` refused the same file.

**Cause.** `verifyFailure` had a comparison of terms of its own, in which null was not undefined.

**Fix.** It calls `paysAs`, as the payer does.

**Test.** Two new vectors in `vectors-settings.json`, which both verifiers read. `B2004` in the SDK's `absent` gives each absent field of every pinned proof its other spelling. It fails without the fix, and found no second case.
