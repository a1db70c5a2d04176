# Tests that changed with the calls to a second node

[Entry 494](../494-a-node-that-is-behind-and-its-clients.md) has the reasons.

| Test | Change |
|---|---|
| `idle_nodes_delay_one_payment_and_are_then_left_alone` | The third call comes at 2,187 ms, and not 3,500 |
| `a_stalled_chain_is_called_node_by_node_and_less_and_less_often` | It pins the new times: five calls by 3.1 s, and the eighth at 22 s, for 28 |
| `useless_nodes_delay_one_payment_and_are_then_left_alone` | Its stand-in nodes ignore `unless_behind`. A client may leave the real node after 437 ms, and not 600, since that is the second to say `pending` |
| Every lab scenario but those with `"second_node": "never"` | A row's first two calls leave a node that is behind or catching up at once. So fewer rows are held by such a node |

## Second reader

By reading the diffs. The two unit tests still pin exact times, and those follow from the rule: 1,750 ms, and then a quarter of that for each of three nodes. A new test holds the first node to all its time.
The third test's limit is the client's shortest patience, which has shrunk with it.

Another has read the change to the lab's clients. No limit moved, and a node that has accepted a row is still held to its word. **It covers a little less:** `behind` is not recorded, so a healthy node that always said it would break no promise, and only lengthen waits.
Nodes that are catching up also hold fewer rows. Scenarios with `"second_node": "never"` still give them all of theirs.
