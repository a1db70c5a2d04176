# B125. A queue still paid for seal after seal in silence, if each seal's receipt came late

**How it showed.** On a real node, behind a proxy that swallowed payments and held each seal's receipt back for over two steps. Five queues of five paid nine seals in 220 s, and never called `onBlocked`.

**Cause.** A round that found the nonce used, and had no receipt for it, cleared the count of `untaken`. Once in each batch was enough.

**Fix.** That round keeps the count. Only an order that is closed clears it.

**Test.** The one named B125, in `sdk/test/withdrawals.test.ts`. It failed before.

**Cost.** None.

**Attacked.** An independent tester's seven queues all said `untaken` within 39 s.

**Found by** an independent tester of the fix for B113.
