# B117. Two commands with copies of one key both said that they had paid, and one had

**How it showed.** Two equal `tessel send`s ran at once on one machine, each with its own file of the same wallet. Both exited 0 with one receipt, in 6 runs of 6.

**Cause.** The lock and the notes of what was signed went by the file, and not by the wallet.

**Fix.** Both are also kept in the user's folder for that chain and address, under `~/.local/state`, or in `/tmp` if the home cannot be written.

**Test.** `so_they_do_if_each_has_its_own_copy_of_the_key` and `commands_that_are_given_one_nonce_never_sign_one_transfer`, in the CLI's `devnet`.

**Cost.** One more empty file and two more syncs for each payment. Nothing removes those files.

**Left.** Commands that share neither the file nor a home are as on different machines. They need `--nonce`, as the help says.

**Attacked.** An independent tester's script then made two payments in 5 runs of 5, and eight copies at once paid each that they reported. But the first fix did nothing if the home could not be written, or if only one command had `XDG_STATE_HOME`. Both are mended. A second tester found the same of `TMPDIR`, which is no longer read.

**Found by** an independent tester of the API and the wallet's commands.
