# B604. An error's advice paid every id again

**How it showed.** With the key's disk read-only, the error said to name a `--journal`. The new one was empty, and everything was paid again.

**Cause.** An empty journal was believed.

**Fix.** The error says to copy the journal there. A new journal is compared with the chain, as [300](300-the-journal-against-the-chain.md) describes. Reading the usual places as well was rejected: `--journal` promises one folder alone.

**Test.** `b604_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
