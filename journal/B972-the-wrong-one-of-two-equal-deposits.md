# B972. After a fork, `bridge refunds` listed the refunded one of two equal deposits

**Found by** an independent test of the bridge, by a model.

**How it showed.** A user deposited 7,000 with a mistyped tag, and then 7,000 with none, which was refunded. The list for the successor chain named the second again. `tessel pay` knew that id, and advised leaving it out, so the user was 7,000 short.

**Cause.** A payment was matched with the oldest equal deposit. But one with a tag is listed only after a freeze.

**Fix.** Untagged deposits come first, both in each list and when payments are matched.

**Test.** B972 in `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
