# B159. Two `send`s still reported one payment twice, if only one could write to their home

**How it showed.** As [B117](B117-two-copies-of-a-key.md), where one command saw the home read-only, or root had once run with it. 4 runs of 4 each.

**Cause.** The folder in `/tmp` stood in for the home's, so the two noted their transfers in different places.

**Fix.** This was the fourth way in which two commands chose different folders, so one note now needs none: an empty file in `/tmp` itself, named for the transfer, which every user sees.
Commands that meet only there do not take turns. They may get one nonce, and then one is paid and the other exits 1.

**Test.** `commands_that_are_given_one_nonce_never_sign_one_transfer`, in the CLI's `devnet`, has a command that shares neither the file nor the home. It failed before.

**Cost.** An empty file in `/tmp` for each payment, until the system clears those. Its name tells the machine's other users the transfer's id.

**Attacked.** An independent tester found two more ways, each in 3 runs of 3. With `--nonce`, one folder that could not be written made the command skip every note. It now notes the transfer wherever it can, and heeds the notes in the rest.
And a command with a read-only home and a `/tmp` of its own met nobody. Without `--nonce` it now refuses if `~/.local/state/tessel` is there, and so does one in a home where root has made that folder.
`a_command_that_cannot_write_every_note_heeds_the_others_or_refuses` tests both.

**Left.** A command with a read-only home and a `/tmp` of its own is not refused until another has made that folder. So it can still sign the same transfer as the very first `send` under that home.

**Found by** an independent tester of the clients and the bridge.
