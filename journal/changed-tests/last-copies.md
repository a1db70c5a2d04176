# Tests that changed with the fixes for old blocks

| Test | Change | Why |
|---|---|---|
| `a_client_gets_an_old_block_or_hears_that_nobody_has_it_or_that_the_node_is_busy` | Its follower keeps 2 bodies, where it kept 21,600. No assertion changed | It needs a node that lacks the old blocks, and got one only by [B748](../B748-the-window-after-a-snapshot.md) |
| `a_folder_that_the_operator_has_linked_is_never_removed` | It takes the path of the operator's file before the first start, and not after | After [B631](../B631-a-copy-that-deleted-the-original.md) that start gives the store a folder of its own |
| `b631_a_copy_of_a_store_neither_shares_nor_removes_the_eras_of_the_original` | It no longer excuses a file system with no times of birth | That is mended |
| `known_b253_a_start_needs_the_disk_of_eras` | Its successor's disk hangs, where this one's failed | The bug is of a disk that hangs. A node is meant to stop if it cannot write there |
| `store_soak`, after its first long run | Only the archive has long absences. A node is restarted after a failed read. Rot and deleted files count as a replaced disk | An absent validator loses its seat by the rules, P287 keeps a node unhealthy once a client has met damage, and a damaged store may go back |

`b632_an_archive_that_no_validator_knows_of_…` stopped its validator before it waited for the follower to prune again, and so failed in 3 runs of 24. The validator now stays up, and no assertion has changed. This has had no second reader.
