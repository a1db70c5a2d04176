# 560. Do orders, spending keys and the remote signer work for a stranger?

Someone who had not written them did a payment company's and an operator's jobs from the manual, at 5990b580. The chain had four validators on loopback, with slots of 4 s and epochs of 30 slots. It shared three cores with all its clients and two compilers, so the times are upper bounds. No receipt was wrong, and the chain paid no number twice. **But two ordinary steps paid orders again.**

## The jobs

| Job | What happened | Time |
|---|---|---|
| Install the SDK; build the wheel | Both worked | 11 s; 6 min |
| `send --order`, a repeat, other terms, a cancellation | Each as the manual says | 0.03 to 0.3 s |
| `pay`, Python and the SDK pay the same 5,000 orders at once | Each once | 0.6 s, 0.6 s and 4.2 s. The SDK took 4.8 s alone too |
| Require a tag | An untagged transfer was refused, and an address with its tag was paid | 0.2 s. A refused order takes 2.4 s, for its six rounds |
| Replace the spending key while two workers and a thief send 250 orders a second each with it, and the thief plain transfers too | The change was in block 139. So was the thief's last payment, by the statement. The new key finished the workers' 4,000, and the old one still got the receipts of those that it had paid | 0.3 s |
| Move a running validator to a signer, with a standby, at 100 orders a second | Worked as written, but without systemd and on one machine | 3 s from the signer's start until it was sure |
| With another validator down, kill the active node, and later stop the other | All 4,500 orders were paid | The longest wait was 3.6 s |
| Reconcile | 17,830 orders in the statement, none twice. A validator keeps none, and said so after 10 s | |

In the run with the thief, the two workers' median waits were 1.4 and 4.6 s, and the thief's 0.24 s. The blocks show that the workers' orders were paid at once. Six more runs with overlapping workers and no change of key had medians under 0.3 s. The cause was not found.

## What was wrong

| Bug | How it showed | Now |
|---|---|---|
| B1560 | **Three paid orders were paid again** from a piece of their file, as `split` or `tail` makes for workers. With no header, a row's first cell is an id, and the journal's audit sees no orders | If the wallet takes orders or has paid one, a file with no header whose ids are all numbers is refused. One that the journal has begun is finished, since to give it the header `order` would pay it again |
| B1563 | **All 5,000 were paid again** on a chain that was founded from the first one's balances, by following the refusal's advice to allow orders | Since mended, in [616](616-two-more-ways-to-pay-an-order-again.md). A payer keeps nothing, and a genesis has only balances. The refusal and the page on forks now say so. A mend would carry each account's settings and paid numbers into the genesis, which is a new format |
| B1562 | The SDK's `set({ spendingKey: undefined })`, as from an unset variable, returned a receipt and left the stolen key in place. `requireTag: "false"` required tags | Both throw |
| B1561 | Behind a balancer that ties connections to nodes, the SDK took a lagging node's refusal six times on one connection ([476](476-paying-orders.md)) | After any turn that brings nothing, it retires that URL's connections, at most four times a second, and not for `busy` or `rate_limited`. A browser cannot |

`order show` also takes `--from` now, as `order cancel` does, and the manual says who must own a node's key file.

Each fix has a test under its number, which failed without it.
