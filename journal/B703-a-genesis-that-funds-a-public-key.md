# B703. A real chain could fund a development wallet

**How it showed.** `genesis` took the address of `dev:0`, and every command took that of `dev:100`.

**Cause.** It checked only names. The others knew 100 addresses, where a devnet funds 1,000.

**Fix.** All know the first 1,000. A file from `tessel state` is exempt: otherwise anyone could hold up the recovery from a fork by having paid such a wallet.

**Left, with no fix that could ship.** Later wallets are refused only by name. Take the address of `dev:3000000000`, and that of a stranger's new wallet. Each is the public key of 32 bytes that look random, and neither has an account. Refusing both would refuse every first payment to anybody.
To tell them apart, a program must derive all 2^32 development keys, which takes about a day of one core, or carry a table of them. One that wrongly refuses an address in a million needs 20 bits for each, or 10 GB.
A trade between the two does not help. Hellman's method, with a table of 20 MB, still derives some millions of keys for each payee, which takes about a minute, and misses some.
Allowing fewer numbers from now on would not help, since the addresses that earlier builds printed keep their keys. `known_b703` shows it.

**Test.** `b703_…`, in the command line's `saved`. It fails with the program of bf61214a.

**Found by** a model that read the project's journal for faults that were left.
