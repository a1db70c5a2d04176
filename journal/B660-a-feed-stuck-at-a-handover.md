# B660. One bad answer stopped a feed until its program was restarted

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** A page that crossed a handover was spoiled near its end. The feed then refused every honest page.

**Cause.** The proof that reached furthest was kept from a page that was thrown away, and was then set against the old epoch's headers.

**Fix.** That state moves on only with a page that is taken.

**Test.** B660 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
