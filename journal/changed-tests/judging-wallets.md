# Tests that changed when lanes came to judge wallets

[Entry 550](../550-judging-wallets-and-not-nodes.md) has the design. This is a second reader's verdict on its tests, from reading them.

| Test | Before | Now | Verdict |
|---|---|---|---|
| `a_node_whose_transfers_are_left_over…` | A strict lane took none of 100 more from the junk's node, all 440 of an honest one's, and a wallet's next five | Two tests: a wallet gets exactly its credit, and one whose transfers were left over gets its next. Of 1,000 more junk transfers, under 300 pass | **Weaker, as the design is:** each node now has an allowance that refills. The honest side is an exact count |
| `b1496_…` | A stranger's signing took no room from the honest node | It takes none of the wallet's credit: all 1,000 true transfers pass behind 1,000 false ones | As strict |
| `known_b1498_…`, now `b1498_…` | It showed that every copy was spread again | Under 450 of 1,000 are | Stricter. It shows a bound on one burst at one packer, and not a lasting rate |
| `known_b1499_…`, now `b1499_…` | It showed that 100 orders of 100 passed | Exactly five do | Stricter |
| `while_the_lanes_are_crowded_a_transfer…`, and `orders_are_due_in_any_order…` | A nonce one behind a gap waited | One that is five ahead does | Fair, since a nonce may now go ahead. A new test holds how far to 200 to 250, for a wallet that pays 100 in a block |
| The lab's liars, and the tests of `Taken` | Two lists of serials | One list and an answer | The same. Only an invented message says `Early`, and no lab tactic always does. One test of the courier has such a packer |

The two new simulations of B1401 run on seed 1 alone.
