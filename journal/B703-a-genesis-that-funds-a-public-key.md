# B703. A real chain could fund a development wallet

**How it showed.** `genesis` took the address of `dev:0`, and every command took that of `dev:100`.

**Cause.** It checked only names. The others knew 100 addresses, where a devnet funds 1,000.

**Fix.** All know the first 1,000. A file from `tessel state` is exempt: otherwise anyone could hold up the recovery from a fork by having paid such a wallet.

**Left.** An address does not show how its key was made, and four billion cannot be derived. Later wallets are refused only by name.

**Test.** `b703_…`, in the command line's `saved`. It fails with the program of bf61214a.

**Found by** a model that read the project's journal for faults that were left.
