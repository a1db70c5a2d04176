# B727. The SDK paid a development wallet's pasted address on a real chain

**Found by** a reading of the journal and the code, by a model.

**How it showed.** Anyone can derive those keys, and the SDK knew only the wallets that its own process had made.

**Cause.** An address does not show where its key came from.

**Fix.** It also knows the 1,000 that a devnet funds. Deriving them all held up a program for 0.5 s, so a table of 3 kB has their addresses' endings, and only a match is derived. The test vectors' chain, `fixture`, is exempt.

**What is left.** **Open:** later numbers are unknown, of which there are four billion. [B703](B703-a-genesis-that-funds-a-public-key.md) shows why no program can know them all.

**Test.** B727 in `sdk/test/guards.test.ts`. Seen to fail without the fix. `known_b727` shows the rest.
