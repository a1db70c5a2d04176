# B2028. A wage to the vault made the file of refunds unpayable

**Found by** an independent test of the bridge, by a model.

**How it showed.** A vault owned a seat. `bridge refunds` listed each wage as a refund to the all-zero address, and `tessel pay` refused the whole file.

**Cause.** Any transfer to the vault counted as a deposit.

**Fix.** Neither a wage nor the vault's own stake does, also in a file that an earlier relayer wrote.

**Test.** `B2028` in the bridge's `delays`. It fails without the fix.
