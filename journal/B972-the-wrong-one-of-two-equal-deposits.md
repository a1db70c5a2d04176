# B972. After a fork, `bridge refunds` listed the refunded one of two equal deposits

**Found by** an independent test of the bridge, by a model.

**How it showed.** A user deposited 7,000 with a mistyped tag, and then 7,000 with none, which was refunded. The list for the successor chain named the second again. `tessel pay` knew that id, and advised leaving it out, so the user was 7,000 short.

**Cause.** A payment was matched with the oldest equal deposit. But a payment does not say which deposit it refunds.

**Fix.** The sum that is owed is the same whichever it was. So what is left of such deposits is listed under an id that no earlier list has had: `owed-` in the place of `refund-`.

Matching untagged deposits first was tried, and was wrong in the opposite case. A tagged deposit was listed, an equal untagged one followed, and only then was the list paid. No order is right for both.

**Test.** B972 in `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
