# B177. A byte-order mark changed a passphrase, and so the wallets

**How it showed.** Two files that look alike gave two addresses, with exit 0. A keystore sealed from such a file did not open with its password as typed.

**Cause.** Files were read as bare UTF-8, each in its own place.

**Fix.** One decoder for all files, and a refusal where a passphrase is in doubt: see [106](106-what-people-hand-a-command.md).

**Test.** The five in `saved::`, which failed before. They hold addresses and a keystore that bc055182 made.

**Cost.** Wallets that were made with such a file need `--passphrase-verbatim`.
