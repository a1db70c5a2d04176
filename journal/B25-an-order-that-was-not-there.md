# B25: An order of which `cancel` said that there was none was paid later

**How it showed.** A write to the journal failed, `cancel` said that there was no such order, and the next `pay` paid that one too.

**Cause.** Orders that come together are saved together, and one whose write had failed stayed in that list.

**Fix.** Each write has a list of its own, and fails for all in it. If the write reached the disk all the same, the order is still never signed, since only a `pay` that has saved its order asks for it ([B17](B17-paid-twice-after-a-restore.md)).

**Test.** "an order of which cancel says that there is none is not paid later", in `sdk/test/withdrawals.test.ts`. The fix cost nothing.

**Attacked.** An independent attack read the orders of failed writes, second writers and calls of `cancel` among them, and found nothing.

**Found by** the audit of the clients, at 1f00fe2.
