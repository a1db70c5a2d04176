# B1160. A tagged payment passed for a request with no tag

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** A shop asked for 500 with no tag. `tessel verify --request` accepted the receipt of another order, for 500 with the tag 42.

**Cause.** The request only stood in for `--to`, `--amount` and `--tag`, and an option that is left out means anything.

**Fix.** A receipt that has a tag does not match a request that has none. The payer may choose a missing amount, but `send --request` takes no `--tag`, so such a receipt paid for something else. `--to` and `--amount` alone still accept any tag.

A second independent test, by a model, showed the same in the SDK. `verifyReceipt` now knows an object that `readRequest` returned, and holds it to the same rule. Plain fields are like those options, and there `tag: null` demands that there is none. Putting `tag: undefined` into every request that is read was not taken, since spreading it would wipe out a tag that a payer's program had set.

**Test.** `b1160_…` in the command line's `wallets`, and the SDK's `shops`.
