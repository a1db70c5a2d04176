# Changed tests of the store

The store no longer has a database under it ([entry 89](../89-an-append-only-log.md)), so tests that edited that database's files, or wrapped it, were rewritten.
A test that is not listed kept its assertions. Those of `recovery.rs` now run on the disk in memory, and not on real files with the C library's calls replaced.

| Old | New | Why |
|---|---|---|
| `recovery.rs`: a wrong bit in a batch's frame; in a list of tables; in a table's footer | A wrong bit in the head or the records of any confirmed write; in both copies of the manifest. These open the store as a tool does. A node goes back instead, which `campaigns.rs` and the node's `a_validator_whose_store_is_damaged_...` check. `campaigns.rs` flips bits in every file | Stricter: no bit is excused, and the error must name the file |
| `a_read_of_a_journal_that_fails_at_a_start_...`, at four bytes | `a_read_that_fails_at_a_start_...`, at every open and read | The same outcome is asked |
| `what_is_confirmed_after_a_failed_sync_...`, which zeroed the pages not written again | The same name. The sync really fails, and then the power | The disk in memory loses such pages by itself |
| `a_store_that_has_gone_back_...` copied an old store over the new | It removes the new one first. `an_old_copy_put_over_a_store_...` has the mixture | The new files have other names, so a copy no longer replaces them. The mixture must give all that was confirmed, or an error |
| `the_first_write_of_a_journal_is_cut_off_...`, with a truncated write | `the_first_write_of_a_segment_is_ignored_...`, with a wrong bit | A short file is accepted in any case, so the wrong bit is the harder one. `a_log_that_ends_in_any_write_...` has the truncations |
| `a_store_needs_neither_its_lock_file_nor_its_empty_folders` | The start of `eras_can_be_moved_behind_a_link_...` | There is no lock file |
| `journal.rs`, both, and `one_wrong_bit_in_a_sequence_number_...` | `a_log_that_ends_in_any_write_...`, and the first row | A frame's number has a checksum |
| `strain.rs`: B13 twice, B16 twice, and the stopgap's. `disk.rs`: B75, and B10's floor | `folding.rs`: `no_write_waits_for_a_fold_...`, `pruning_any_era_gives_its_disk_back_...`, `a_fold_that_fails_...`. `store.rs`: `any_run_of_bodies_...` | There are no memtables or compactions. Pruning must now free the era's bytes exactly |
| `strain.rs`: B14 | Moved to `folding.rs`. It also reads behind the writer, and has a twin for bodies | Folds are the new race |
| `a_store_has_the_same_keys_whether_or_not_blocks_were_abandoned` | `an_abandoned_block_leaves_only_its_certificate`, and the size of the eras in `pruning_any_era_...` | **Weaker:** an abandoned body can stay in an era's file, unreachable, until that era is pruned |
| `the_last_body_is_not_sought_among_those_that_were_pruned` | None | The held heights are in memory, and nothing is scanned |
| `a_crash_between_any_two_writes_...`, with 17,000 wallets | `..._two_calls_...`, with 600: before each call of the file system, as a kill and as a power cut | About ten times the crash points. `snapshots.rs` keeps 17,000 wallets at each call |
| `a_killed_process_...` and `damage_to_any_file_...` | The same, with segments of 1 MB | At the default size they would never fold |
| `World::audit` read each body from `history_start` on | It reads every body, and each that is held must be right | A damaged body leaves the held set, and is no longer an error |
| `snapshots.rs`: a snapshot writes nothing on an idle chain, and at least 48 bytes an account at first | One idle snapshot may merge two small layers, and the next writes nothing. At least 32 bytes | Layers are merged, and compressed. The bound on one changed account fell from 6,400 bytes to 150 |
| `records_do_not_pile_up`; `a_wrong_record_or_body_is_not_believed` | `layers_do_not_pile_up`; `a_wrong_layer_or_body_...` | The same bound on bytes. Every flip must now be refused, or mended from the older snapshot |
| The node's B15, and the monitoring test's damage, removed or overwrote a value | `Store::spoil_nonces` writes wrong nonces under a right checksum | Plain rot in a final body is mended, and is no error. The assertions are the same |
| The node's B8 removed keys of the index | `Index::lose` removes the same entries | The assertions are the same |
| B89, and the follower's count of reads, counted the engine's reads | They count `Store::look_ups`, with the same limits | Recent headers are in memory. A header by height was two reads and is one look-up, so **the limits are up to twice as generous.** The work that they guard against is 10 and 5 times the limit |
| `storm.rs` and the follower's disk failed the nth write | They fail the nth frame, half written. A follower's restart opens the store again | A snapshot is one frame, where it was three writes, so a seed's cuts fall elsewhere |
| The fuzz target `store` replaced one value | It cuts, removes or flips any file, and compares what is read with what was written | **It no longer reaches the decoders,** since every byte is behind a checksum |
| The simulator lost a write in progress whole | Half of it reaches the file, and a power cut drops what was not synced. No new random number is drawn | It runs the production files |

## Second reader

By reading, each fault of the old engine has a successor that asks as much, with these exceptions.

- **`a_killed_process_...` had become weaker.** A lost body now leaves the held set, and `World::audit` passes over it. The test now requires the six bodies that were not pruned.
- **The limits on look-ups had become looser.** They are now 60 where they were 100, and 25 for each block where they were 50.
- **The fuzz target no longer reaches the decoders.** That stays so. Only bytes under a right checksum get there.
- An abandoned body that stays in an era's file costs disk, and no answer.
