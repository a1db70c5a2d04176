# B1094. The queue demanded a `maxFee` by fees that had been lowered

**Fixed.** Found by an independent test of the SDK, by a model.

**How it showed.** A chain voted its fees down from 1,100 to 11. `Withdrawals.open` still refused a `maxFee` of 100.

**Cause.** It went by the genesis.

**Fix.** Before it refuses, it asks the nodes for the present fees, for up to 10 s.

**Test.** B1094 in `sdk/test/orders.test.ts`.
