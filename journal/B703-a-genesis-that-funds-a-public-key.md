# B703. A real chain could fund a development wallet

**How it showed.** `genesis` took the address of `dev:0`, and every command took that of `dev:100`.

**Cause.** It checked only names. The others knew 100 addresses, where a devnet funds 1,000.

**Fix.** All know the first 1,000. A file from `tessel state` is exempt: otherwise anyone could hold up the recovery from a fork by having paid such a wallet.

**Left, with no practical fix.** Later wallets are refused only by name. A development key is a SHA-256 hash of its number, so its address is like any other to whoever has not derived it.
To know all 2^32, a command must derive them, which takes about a day of one core, or carry a table. One that wrongly refuses an address in a million needs 20 bits for each, or 10 GB.
Allowing fewer numbers from now on would not help, since the addresses that earlier builds printed keep their keys. `known_b703` shows it.

**Test.** `b703_…`, in the command line's `saved`. It fails with the program of bf61214a.

**Found by** a model that read the project's journal for faults that were left.
