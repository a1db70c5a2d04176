# B133. Asking again for thousands of paid orders ran the payer out of memory

**How it showed.** On real nodes, after a restart, with the orders in another sequence than they were paid in. 2,000 took 3.5 GB, and 10,000 killed the process at every start. Nothing was paid twice.

**Cause.** Calls shared the read of only the last entry that was asked for. So nearly each read and parsed an entry of 250 receipts for itself, and all did so at once.

**Fix.** Calls share every read that has not ended, and at most eight reads run at once.

**Test.** The one named B133, in `sdk/test/withdrawals.test.ts`, which counts the reads. It failed before.

**Cost.** A journal in a slow store, with many small entries, gives its receipts eight entries at a time.

**Attacked.** An independent tester's four restarts each gave 5,000 receipts in 130 MB at most. By reading, a read of the journal that never ends holds up an eighth of them.

**Found by** an independent tester of the clients and the bridge.
