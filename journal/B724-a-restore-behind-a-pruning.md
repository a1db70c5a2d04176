# B724. A queue that slept through a restore and a pruning went on

**Found by** a reading of the journal and the code, by a model.

**How it showed.** The guide says that a running queue throws if its journal goes back. This one did not.

**Cause.** The entry that it would have compared was deleted.

**Fix.** A summary carries 32 bits of the checksum of each of the last 8,192 entries, up to 64 kB. A process compares the last entry that it knows to be of the history.

**What is left.** One that is further behind, or meets an older release's summary, is checked only by its closed orders, as before.

**Test.** B724 in `sdk/test/orders.test.ts`. Seen to fail without the fix.
