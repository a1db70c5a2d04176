# B113. A queue paid for seal after seal, and said nothing

**How it showed.** On real nodes, behind one that passed on each seal and then withheld the wallet's proof until the batch had expired. In 200 s the queue paid for 11 seals and no order, and never called `onBlocked`.
And `recover` in an empty wallet signed a seal that could not be paid, and said `untaken`, whose remedies do not help.

**Cause.** A round in which a seal was paid counted as neither progress nor a hold-up. And only orders were checked against the balance.

**Fix.** Such a round counts towards `untaken`, unless the seal is `recover`'s. That one waits for funds, and says so.

**Tests.** Those named B113, in `sdk/test/withdrawals.test.ts`. Both failed before.

**Cost.** None. The queue still goes on after the alarm, so such nodes still cost a fee for each batch.

**Attacked.** An independent tester got round the fix on a real node, through a proxy that swallowed payments and held each seal's receipt back for over two steps. Five queues of five paid nine seals in 220 s, and said nothing.
With no such delay `untaken` came after 23 s. A round that lacks the receipt counted towards `nonce`, and cleared the count of `untaken`. The empty wallet's case was only read. [B125](B125-a-late-receipt-silenced-the-alarm.md) mends that.

**Found by** an independent attack on the seals of withdrawals.
