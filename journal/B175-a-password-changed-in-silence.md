# B175. `keys password` exited 1 without saying that it had changed the password

**How it showed.** With standard output on a full disk, it said only that it could not write there. An operator might have thrown the new password away.

**Cause.** Since [B140](B140-unwritten-output-exited-0.md), a command names what must reach the user in that case. This one named nothing.

**Fix.** It says on standard error that the password has been changed.

**Test.** The one named B175, in the CLI's `files`.

**Cost.** None.

**Attacked.** An independent tester's rerun held.

**Found by** an independent tester.
