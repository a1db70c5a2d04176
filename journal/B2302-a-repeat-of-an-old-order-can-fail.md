# B2302. A repeat of an old order can fail to get its receipt

**Found by** a model, in [entry 476](476-paying-orders.md).

**How it showed.** The SDK cannot get the receipt of a repeated order if that order's epoch is retired, and no hashes lead to its block. The order is not paid again.

**Cause.** A retired epoch's certificate proves nothing by itself.

**Open.** The number could be proved against the account's hash of used numbers. That is not tried.
