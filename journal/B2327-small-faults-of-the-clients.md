# B2327. Small faults of the clients

**Found by** an independent test of the clients, by a model.

**How it showed.** The SDK's `Payer.pay` ignores its `signal` while a `RemoteWallet` hangs. Two threads that read one Python `Deposits` get a `RuntimeError`. `order cancel 17` does not notice a payment by `--id 17`. A file of ids that gives up lists no unpaid rows. `tessel verify` shows a wage as a payment. Under gevent, 493 of 1,000 calls ran out of descriptors. `--check` of 50,000 ids for one payee took 10.6 s, for 0.5 s in 0.4.0. A closing quote does not end a file with no header and three cells. Most were seen once. The cancellation was found by reading.

**Cause.** They are not traced.

**Open.** No mend is tried.
