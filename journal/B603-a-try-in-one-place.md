# B603. A try that only one place had was sent

**How it showed.** A kill or a full disk left a try beside the key and not in the home. The next run sent it. A copy of the key, with the same home, then paid the id again.

**Cause.** Only new tries were written to both places. And only the last batch of an id counted, though two views of the journal could each have signed one.

**Fix.** A try is synced in every place each time before it is sent, and all of an id's tries count. One whose nonce is used is decided first. While two live ones have different nonces, neither is sent. Behind that stands the comparison with the chain, in [300](300-the-journal-against-the-chain.md).

**Test.** `b603_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
