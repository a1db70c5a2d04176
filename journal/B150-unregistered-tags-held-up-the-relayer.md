# B150. Deposits with unregistered tags held every true deposit up for five minutes

**How it showed.** With a provider 50 ms away, and 250 such deposits of 1. A true deposit was minted after 305 s and 11,640 requests, where it took 19 s without them. The fix for B121 caused it.

**Cause.** The relayer looked up every such tag again at each EVM block. Once that took longer than a block, its feed advanced by one block for each pass.

**Fix.** A deposit that is set aside gets two more looks: at the first EVM block that is later than the deposit, and at the first that is five minutes later. A restart repeats the first.

**Test.** The one named B150, in `bridge/test/relay.test.ts`. It failed before.

**Cost.** A deposit whose tag is registered between the two looks waits for the second. Each unregistered deposit still costs three reads, during which true ones wait, so set `--least`.

**Attacked.** Beside 250 such deposits, an independent tester's true one was minted in 15 s, for 18 s with none.

**Found by** an independent attack on the fixes of the bridge and the queue.
