# B117. Two commands with copies of one key both said that they had paid, and one had

**How it showed.** Two equal `tessel send`s ran at once on one machine, each with its own file of the same wallet. Both exited 0 with one receipt, in 6 runs of 6.

**Cause.** The lock and the notes of what was signed went by the file, and not by the wallet.

**Fix.** Both are also kept in the user's folder for that chain and address, under `$XDG_STATE_HOME` or `~/.local/state`.

**Test.** `so_they_do_if_each_has_its_own_copy_of_the_key` and `commands_that_are_given_one_nonce_never_sign_one_transfer`, in the CLI's `devnet`.

**Cost.** One more empty file and two more syncs for each payment.

**Left.** Commands that share neither the file nor a home that can be written are as on different machines. They need `--nonce`, as the help says.

**Found by** an independent tester of the API and the wallet's commands.
