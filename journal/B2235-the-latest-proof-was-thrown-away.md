# B2235. The latest proof was found, and then thrown away

**Found by** an independent test of the clients, by a model.

**How it showed.** In Python's `balance`, as [B2123](B2123-pythons-balance-came-from-a-stale-node.md). By reading, the checks of a file's funds and of its header could take a stale node's proof in the same way.

**Cause.** Each took the first answer to a new question, even after it had compared the nodes' proofs.

**Fix.** `Nodes::latest_proof` keeps the latest, and all three use it.

**Test.** `b2235_…`, in the command line's `crossings`, for that call. Python's `test_b2123_…` fails without it.
