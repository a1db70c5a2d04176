# B606. With the home away, a payroll was paid again

**How it showed.** A job that fetched its key anew for each run found its home's volume missing, and paid everything again.

**Cause.** An empty folder in `/tmp` stood in for the home.

**Fix.** That stand-in is gone, but for development wallets. A user with no home has the journal beside the key alone, and it is compared with the chain: see [300](300-the-journal-against-the-chain.md). Only a lock is left in `/tmp/tessel-UID`, so that such a user's copies of a key still take turns.

**Test.** `b606_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
