# B111. A second process cut the wait of `recover` short

**How it showed.** On real nodes. One process called `recover` with a `validSlots` of 20, for an older SDK's transfers. Another, with the usual options, ended the wait after eight slots and paid, while such a transfer was still valid.

**Cause.** Any process may end the wait, and each went by its own options.

**Fix.** The journal holds the caller's `validSlots`, and the longest that is asked for holds.

**Test.** The one named B111, in `sdk/test/restore.test.ts`, which failed before. **Cost.** None.

**Attacked.** An independent tester only read this fix, and found nothing. Neither a later call with less nor a new seal shortens the wait that the journal holds.

**Found by** an independent attack on the seals of withdrawals.
