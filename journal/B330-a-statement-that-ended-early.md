# B330. A statement by date could be short, and said nothing

**How it showed.** A follower had lost its upstream. Asked for 13 seconds that were over, `tessel history --since --before --json` listed none of their 149 transfers, and exited 0.
The Rust client and the API's pages and CSV did the same. A healthy node is behind too, by the time that finality takes. So a job that fetches yesterday's statement at midnight
could miss the day's last blocks, and the next day's would not have them either. The SDK allowed that for three slots after the period's end.
With `--json`, the command also kept quiet about an old last block, and about an account that the node denied.

**Cause.** A date beyond the node's last block was taken to mean that block, whether the date had passed or not.

**Fix.** A period that has ended needs a final block from after it. The SDK waits for one, and turns to other nodes. The Rust client waits until the node's last block is as old as a stalled feed's,
and then fails. The API answers `not_found`, with `retry`. A period that has not ended still stops at the node's last block, since a stalled chain's statement is of use. The command then warns if that block is old, with `--json` too.

**Test.** The story `short_statements`, and "a period that has only just ended" in `sdk/test/statements.test.ts`. Both failed before.
