# B2303. The SDK has no brake on repeats of paid orders

**Found by** a model, in [entry 476](476-paying-orders.md).

**How it showed.** A worker that repeats very many paid orders at once may never get past them. That happened in Rust, which now has brakes. The SDK has none, and was not measured.

**Cause.** Each repeat needs its first payment's block, and all ask at once.

**Open.** Give the SDK the same brakes.
