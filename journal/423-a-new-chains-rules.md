# 423. How a new chain gets the newest rules

2027-01-10. A new chain must have lanes, orders and wages with no operator's act. But 71f73975 refuses a genesis of rules 8 or 9, and so every receipt of such a chain, while it follows a handover to any rules.

| Option | Verdict |
|---|---|
| The genesis names rules 9 | No earlier wallet, exchange or bridge could verify a receipt. It is kept as `--newest-rules` |
| Nodes approve the newest rules whenever their chain is in epoch 0 | An upgrade would then change a running chain that nobody had asked to change |
| **The genesis names 7, or 4 with no epochs, and a founder's home starts with an approval** | Taken. `init` writes it only before the chain's start, `signer begin` only for a chain that never ran, and `devnet` when it founds one |

The deadline is slot 0, so a quorum is enough, as it is to start the chain. Among one and among four validators the very first block closed epoch 0. `devnet` says that it is live only after that.
On such a devnet, the program of 71f73975 paid, listed a statement, and verified the receipts of a plain transfer and of a spending key's order.

The black box's story `orders` founds four real validators so, under 500 plain transfers a second. Four workers each pay the same 3,000 orders, and a thief sends about 400 a second with the old key.
The key was replaced in 0.24 s. The thief was paid 2,260 times before that place in the chain and never after it, and 110 of its transfers that nodes had accepted came to nothing. All validators were then killed, and every repeat still got the first receipt.

## What it costs

Every saved receipt has one more handover, and **a proof from the API no longer verifies from the genesis alone on a chain's first day.** The manual always said to add handovers after epoch 0, but a program that was only ever tried on a young devnet may not.

Of 261 tests of the command line, 11 failed. Eight served a saved proof as a node's answer, and two are about chains of old rules: see [the changed tests](changed-tests/formats.md#with-a-new-chains-handover). The last was a true fault.

**B1421.** A fresh client does not compare handovers while the chain is too young for an epoch to have closed by time. If it then met one while it ranked its nodes, it waited for a hung node there, all the others looked silent, and a stale balance was printed.
That is [B887](B887-a-hung-node-and-a-stale-answer.md) again, and any early change of parameters would have brought it. The nodes are now ranked once more if a handover came to light meanwhile. B887's test fails without that.
