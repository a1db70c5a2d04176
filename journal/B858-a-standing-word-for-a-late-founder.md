# B858. `never_restored` vouched for a founder's home that had been copied away

**How it showed.** With that setting, the homes of [B854](B854-a-founders-home-that-was-copied-away.md) were doubted and then vouched for in the same start, and forked the chain.

**Fix.** The setting passes over a founder that has signed nothing a minute after the genesis.

**Test.** `b858_` in the signer's `old_disks`.

**Found by** an independent attack on the rule, by a model.
