# Tests that changed with the Rust client's search for forks

Nobody but their author has checked these yet.

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `a_feed_that_is_shown_both_branches_…` in `node/tests/private_fork.rs` | The feed that credits the private deposit lists an honest node too | It lists only the colluders'. The second feed is as before | With an honest node it now stops before the deposit (B786), which `b786_…` requires |
| `b445_no_block_is_credited_from_beyond_…` in `client/tests/handovers.rs` | A live fork ends in `Diverged` | It ends in `Forked`, with evidence that verifies | The client's own handover now convicts (B790). The retired case is unchanged |
| `a_new_client_asks_whether_…`, there too | `fork()` | `try_fork()` | An error no longer passes for `None` |
| `a_hung_node_holds_up_one_block_…` in `client/src/lookout.rs` | It ends the node's rest by hand | It requires the node to be named as unheard | Rests are gone (B780). The second block must still not wait |

The tests in `node/tests/seats` now run one at a time, since there are ten networks where there were two. With eight at once, one receipt that is assumed to be of epoch 0 was of epoch 1.
