# B621. A rise of the least fee locked a queue

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** A batch took nearly the whole balance, and the fee rose before its seal was paid. Nothing was paid or could be cancelled.

**Cause.** The seal could bid only what the orders left, and only a paid seal ends a batch.

**Fix.** A seal may take the new least fee from the whole balance. Orders that are then not covered expire, and are reported as `funds`. Letting it double up to `maxFee` was rejected, since a node could then use up the orders' money.

**Test.** B621 in `sdk/test/orders.test.ts`. Seen to fail without the fix.
