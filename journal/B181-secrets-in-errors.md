# B181. Errors printed keys, mnemonics and passwords

**How it showed.** `--home` with a key file quoted it. So did any option that was given a secret in place of its file, and `--help` showed `TESSEL_NODE` with its password.

**Cause.** Parsers quote what they cannot read, and messages name their files.

**Fix.** See [106](106-what-people-hand-a-command.md).

**Test.** `secrets::`, which gives every kind of secret to every option and variable of every command. With bc055182 it finds 2,299 outputs that leak.

**Cost.** A new file cannot be named by 64 hex digits alone.
