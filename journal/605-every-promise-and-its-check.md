# 605. Every promise and its check

This was an independent check, by a model that wrote none of the product's code.

**The problem.** Of 313 promises, 122 had no check. None was about lanes, terms, a slow node's status or a wallet's checkpoint. No story ran terms or a remote signer, or sent over 3,000 transfers a second.
Nobody had played the whole black box since lanes came.

## Tying promises to tests

| Option | Verdict |
|---|---|
| More groups of tests, as in `[tests]` | A group passes while any one of its filters matches, so a renamed test drops out unseen. And one failure breaks every promise of its group |
| **Single tests by name** | Each has its own verdict, and one that did not run is a breach. All 155 run in one command |
| A check of those names in CI | It would fail a change that only renames a test. The black box shows that soon enough |
| **Stories with no fault** | For what no test had: timeouts, files' modes, lifetimes, approvals across a restart. They take 100 s together |

Each Rust test was read before it was named. The SDK's and the bridge's suites count as wholes, and in them the test for each promise was read.
Many promises have several clauses, and a test for only some. `leaves` says which are left, and a run prints that beside the verdict.

| | Before | After |
|---|---|---|
| Promises | 313 | 335 |
| With no check | 122 | 11, each with its reason |
| Known to be checked only in part | Not counted | 44 |

The eleven are P156, P163, P171, P262, P279, P282, P284, P286, P290, P294 and P303. P171 and P262 are about data, and most deserve a test.
P145 is no longer true as worded: `send` draws a lifetime from 150 to 450 slots, as its help says.

## What the stories run

Every story has lanes, and but for `orders` and the upgrades begins under rules 9. Only `orders` sends orders.

| New story | What it adds |
|---|---|
| `terms` | Seven vote themselves rules 10, and meet the nemesis |
| `remote_signers` | Four seats behind signers, four takeovers of a needed seat, a lost record, and signers that are killed amid the nemesis. No link is cut, since the relay has one address for a key |
| `fork_of_a_later_epoch` | B654. The validators' keys sign the fork, where the old scripts needed copied disks |
| `fork_of_an_old_chain` | B650, after 3,200 handovers. The feed is shown the proof, and does not find the fork by itself |
| `rush` | 12,000 transfers a second, amid six faults |

`fork_across_seats` already covered B652.

## 12,000 a second

Four validators, 600 wallets of which one sends 30%, and each wallet's transfers scattered over all nodes. The faults come in an order that the seed draws. The story fails unless 10,000 receipts a second come during them.
All runs are of edef8cbb.

| Seed | Clients | Cores | Receipts a second | Breaches |
|---|---|---|---|---|
| 1 | One process, and a second node after 12 s | 4 | 8,232 | `feed_streams_keep_up`, twice. The client was saturated, and its status calls took over a second. Not traced further |
| 2 | Three more processes, and a second node after 3 s | 4, shared with another story | 3,668 | `everything_is_settled`: the backlog took a little over the 90 s |
| 3 | The same | 4 | 6,259 | None |
| 4 | The same | 7, partly shared | **11,295** | **None** |

No run had a wrong answer, a lost receipt or a conflicting vote. In each, at most 1.4 s passed with nothing final once a fault had ended.

- **The first guess was that signing ahead would be enough.** One Python process reads about 12,000 receipts a second, which leaves nothing for a backlog. Forked copies of the crowd send the load now.
- **On four cores the calm takes 72% of them, and the first fault starts an overload that lasts.** Clients send again, nodes say `busy`, and half is paid. That is [B1541](407-terms-and-a-lost-region-among-1200.md) among four. The story now asks for eight cores.
- **One cut-off node of four stops nearly all payments until clients call another:** 100 a second for 6 s in seed 1. Every wallet has a nonce waiting there. Tessel's own clients keep to one node, and the crowd does not.

## The run

It is still being played.
