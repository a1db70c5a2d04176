# B11. Saving a receipt, a proof or an export replaced a key file

**Seen.** `tessel send --to savings.key --receipt savings.key` paid the wallet and destroyed its key. So could `--failure`, `--proof`, `--out`, `--evidence` and `signer export`.

**Cause.** They wrote in place, over anything, and synced nothing. The same fault was in five more places: `keys entry` wrote over any `entry.json`, `keys password` removed any
`validator.key.new`, a devnet removed any `nodes.json` and emptied any `lock`, and `trace` in a config appended to any file.

**Fix.** `node/src/files.rs` writes every file as a draft with a name of its own, syncs it, renames it and syncs the folder. New folders are synced too.
`cli/src/saving.rs` replaces only a file that is empty or reads as the same kind, and evidence only by evidence that proves as much. `send`, `transfer submit`,
`keys new` and `signer export` try the path before they do what cannot be undone.

**Tests.** `no_command_replaces_a_file_of_another_kind_or_pays_before_it_has_looked` and `a_validators_own_commands_leave_its_key_alone`, in
`crates/cli/tests/user/files.rs`. No test cuts the power during a save.

**Cost.** Two syncs for each file. `/dev/stdout` is refused as a file: use `--json`. A kill can leave a `tessel-*.draft` behind.

**Attacked.** An independent attack read every write in the CLI, the node and the client, and each kind's decoder. It found no other way to replace a key. An export that fails after the record is given up can be repeated. An empty file is replaced, which loses nothing, and so is another transfer's receipt, as the guide says.

**Found by** the audit of the node from outside and the audit of the clients, at 1f00fe2.
