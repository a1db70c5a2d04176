# B736. If somebody else froze the bridge, `refunds` repeated paid refunds, and exited 0 with a short list

**Found by** an independent test of the fixes of B731 and B734, by a model.

**How it showed.** A deposit of 7,000 was refunded. While the relayer was down, 9,000 was deposited, the chain forked and `bridge freeze` was run. `refunds` listed the 7,000 again, left out the 9,000 and exited 0.

**Cause.** Both fixes relied on what the relayer's feed had noted, and a relayer opens no feed once the contract is frozen.

**Fix.** With a final freeze, no URL and a file that shows no fork, `refunds` leaves out what was paid back, prints the rest and exits 1. The contract's flag does not say why it froze, so after the watchers close a bridge, a whole list now needs a URL.

**What is left.** The unread deposit is still not listed (B734).

**Test.** B736 in `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
