# Tests that changed with the fixes for old blocks

| Test | Change | Why |
|---|---|---|
| `a_client_gets_an_old_block_or_hears_that_nobody_has_it_or_that_the_node_is_busy` | Its follower keeps 2 bodies, where it kept 21,600. No assertion changed | It needs a node that lacks the old blocks, and got one only by [B748](../B748-the-window-after-a-snapshot.md) |
