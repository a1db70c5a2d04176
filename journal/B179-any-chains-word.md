# B179. Without `--genesis`, any chain's word was shown as proved

**How it showed.** A throwaway chain gave "This transfer was paid", with no word of which chain.

**Cause.** The genesis came from the node, each time anew.

**Fix.** Answers name the chain, and a URL is pinned to its first: see [105](105-which-chain.md).

**Test.** `chains::b179_…`, which failed before.

**Cost.** One small file for each URL.
