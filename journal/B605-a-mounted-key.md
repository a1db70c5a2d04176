# B605. A key that was mounted into a container paid its id at every run

**How it showed.** Each job had an empty home, and the folder around the key was its own. Each paid the same id.

**Cause.** Both places of the journal were lost with the container, and an empty journal was believed.

**Fix.** The second job finds the equal payment on the chain, and refuses: see [300](300-the-journal-against-the-chain.md). Detecting the mount would have mended only this way to lose a journal.

**Test.** `b605_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
