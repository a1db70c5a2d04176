# B2266. The relayer did not see a fork while it looked tags up

**Found by** an independent test of the clients, by a model.

**How it showed.** With `EVM_RPC` 50 ms away and 1,000 deposits with made-up tags in one block, the alarm came 58 EVM blocks after a fork.

**Cause.** [B2026](B2026-a-minting-relayer-saw-no-fork.md) reads the feed ahead during runs of transactions, but not of look-ups. [B2124](B2124-made-up-tags-stopped-the-relayer.md) shortened those, and a sender still chose their length.

**Fix.** After the first 32 look-ups the feed is read ahead, and a fork ends them. Deposits that were not asked about join the line, so none is given up, and no block is shown to the contract after the fork.

**Test.** `B2266` in the bridge's `delays`, for a deposit's first look and its later ones. Both fail without the fix.
