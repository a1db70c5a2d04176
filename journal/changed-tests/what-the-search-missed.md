# Tests changed with B1058 and B1066

| Test | Change | Why it is as strict |
|---|---|---|
| `known_b1058_` in `crates/store/tests/set_aside.rs` | It is now `b1058_a_body_since_the_newest_snapshot_is_read_from_the_old_folder_once_that_works` | It has the same damage. The fix is in the read that a node makes once it has gone back, so it asks for the body there |
| `b1071_` in that file | Its failing disk moved into a function that other tests share | Nothing else changed |
| `b957_` in `crates/node/tests/last_copies.rs` | The validator prunes before it stops, and not after | It passed with the search of `store/damaged` switched off, since the era's file still had the pruned bodies. Now it does not |

An independent reader, a model, found all three as strict as they were.
