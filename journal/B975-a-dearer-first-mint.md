# B975. A bridge's first mint took more gas than the manual had promised

**Found by** a model that compared the manual with its earlier promises.

**How it showed.** The mint took 117,000 gas, where the table had said 116,800. The table had been changed to match.

**Cause.** The contract had grown, and no test held that figure.

**Fix.** `pay` reads its word of paid nonces once, and hashes that word's key with no allocation. The first mint takes 116,672. The contract's code has changed, so `bridge check` of an earlier contract needs the release that deployed it.

**Test.** `bridge/test/gas.test.ts` now holds the figure.
