# B140. A command exited 0 although its output could not be written

**How it showed.** `tessel balance --json > /dev/full` exited 0 and said nothing. So did every command.

**Cause.** Every error in writing was ignored, and not only that of a reader which has gone away.

**Fix.** Any other error is reported on standard error, and the status is 1. For `verify` it is 2, since 1 says that a proof is invalid. A command that had failed keeps its status.
The message also says what became of a transfer, such as that it was PAID, as it does when a receipt cannot be saved.

**Test.** The one marked B140, in `crates/cli/tests/user/files.rs`, which failed before. **Cost.** `send` has one more way to exit 1 after paying.

**Attacked.** It held in an independent tester's 26 runs. `--help` and `--version` still exit 0.

**Found by** an independent tester of the API and the command line.
