# B263. A development wallet could be paid on a real chain by its address

**Cause.** Only the spelling `dev:K` was refused. An address from a trial, left in a script, sent real money to a key that anyone can derive.

**Fix.** Off a development chain, `send`, `transfer build` and `transfer sign` compare the payee with the first 100 such wallets. Each costs a key's derivation, so the list is short. Looking one up, and paying out of one by its key file, still work.

**Test.** `b180_development_…` in the command line's `chains`, which paid without the fix.

**Found** in [a trial of the new defaults](117-the-defaults-tried-by-a-stranger.md).
