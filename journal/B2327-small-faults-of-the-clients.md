# B2327. Small faults of the clients

**Found by** an independent test of the clients, by a model.

**How it showed.** The SDK's `Payer.pay` ignores its `signal` while a `RemoteWallet` hangs. Two threads that read one Python `Deposits` get a `RuntimeError`. `order cancel 17` does not notice a payment by `--id 17`. A file of ids that gives up lists no unpaid rows. `tessel verify` shows a wage as a payment. The first two were seen once each. The cancellation was found by reading.

**Cause.** They are not traced.

**Open.** No mend is tried.
