# A second reading of the node's changed tests

A model that wrote none of them read every change from bf61214a to 3d151faf in the tests of the signer, replica, store, node, network, protocol, lab, xtask and spec. It ran none.

| Test | Change | Verdict |
|---|---|---|
| `the_manual_stays_short` | It leaves out the lists of known issues and promises | **Weaker,** on purpose: a limit on words must keep no bug or promise off its list. The other pages gain 4,759 words of room by it |
| `b475_` | An archive with a lost block may call another id unknown, and three cases are new | Accepted, since the index still covers that block. `b740_` has the case in which it does not |
| Both tests in `private_fork.rs` | The first feed asks only the liar | As strict in what they assert. They no longer show one process that credits a block and then meets the fork. `b786_` has the old setting, with a stricter outcome |
| `node/tests/seats` | One network runs at a time | The same assertions, under less load |
| `a_move_that_was_cut_short_` | The folder's name is not pinned, and leftovers fail | Stricter, but a move that bf61214a left half done is no longer tested |
| `a_node_does_not_go_back_` | See [lost-blocks.md](lost-blocks.md) and [tools.md](tools.md) | As strict |
| `known_b252`, now `b252_` | It first adds a later snapshot | Stricter. The old setting is the part that is still open |
| The store's test of registries | One flipped bit must be survived | Stricter |
| The rest | New arguments, split helpers and renamed fields | As strict |

It also noted that no simulation reaches the halt on a later epoch's fork.
