# B120. One lost request or transaction stopped the watcher for minutes, and a forked deposit was minted

**How it showed.** With a real node, a real fork, anvil and a delay of 120 s. The EVM node dropped the watcher's transaction once, or the base fee rose above its cap, or one earlier read was never answered.
Each time 5,000 forked tokens were minted. With a longer delay the freeze came after 602, 603 and 296 s. With no fault it took 2 s.

**Cause.** One loop sends the watcher's transactions. It waited ten minutes for a receipt, and five for an answer, and did nothing meanwhile. Its next attempt took the next free nonce, and so would have waited behind a transaction that was stuck.

**Fix.** In `bridge/src/evm.ts`, for every command. A request with no answer is repeated every 10 s on a new connection. The first stays open, so a node that is only slow still gets through.
A transaction takes the first nonce that no block has used, and is signed again every 15 s, for an eighth more or the going fees. The fees stop at four times the going ones, unless the pool holds a higher offer to replace.

**Tests.** Those named B120, in `bridge/test/evm.test.ts`. All five failed with the old way of sending. They use anvil's pool, and no other kind of EVM node was tried.

**Cost.** A slow transaction may pay a higher tip, and a slow node is asked twice. Two processes with one key now replace each other's transactions. Each fault still takes 10 or 15 s of the delay.

**Attacked.** An independent tester's reruns of the three faults froze the bridge in time. The first fix caused [B145](B145-a-relayer-replaced-its-own-payment.md) and [B146](B146-a-lost-answer-sent-a-transaction-twice.md), and left [B147](B147-a-rate-limit-put-the-watcher-to-sleep.md).

**Found by** an independent tester of the clients and the bridge.
