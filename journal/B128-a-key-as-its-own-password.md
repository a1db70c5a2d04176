# B128. `tessel keys password` could destroy the key

**How it showed.** Given the key's own file where the new password's belongs, it sealed the key under its own text, wrote over that text, and said to replace the backups.

**Cause.** Any text was taken for a password.

**Fix.** A new password is one line, and no keystore. Passwords that are in use are read as before.

**Test.** `a_key_under_a_password_votes_only_with_it`, in the CLI's `founding`.

**Cost.** None.

**Attacked.** An independent tester had nine other wrong files refused. The first fix read the file twice, so no password could come from a pipe. It is now read once.

**Found by** an independent tester of the operator's tools.
