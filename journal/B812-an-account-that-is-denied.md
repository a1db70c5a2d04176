# B812. A lying node can deny an account in a statement

**Found by** a model that read the journal for faults that were left.

**How it shows.** If a node says that an address was never paid, its statement is empty. Any node can also leave out an incoming transfer of 0.

**Cause.** Accounts are ordered by number, so nothing proves that an address is absent. A statement is checked by its balances, which a transfer of 0 does not change. See [entry 150](150-a-statement-that-adds-up.md).

**Mended for several nodes.** A liar could prove the wallet while `tessel history` or `balance` ranked the nodes, and deny it in the next answer. A Rust program's statement asked no other node at all. Now a statement that lacks its account is set against the balances of every node, and the commands refuse an answer that is [older than one they have seen](B971-one-lost-request.md).

**Left.** **Open:** a client's only node can deny an address, and any node can leave out a transfer of 0. Neither hides money from the feed, which reads whole blocks.

**Why the present headers allow no short proof.** The state's root is over accounts in the order in which they opened. Any leaf that a client has not read could be the address, so only all the accounts prove it absent: about 20 MB for 400,000, which no route serves at a given height. A transfer of 0 changes nothing of its payee's, and appears only under its block's root of transfers. So only every block of the period shows that there is none: up to 70 GB for a day. A short proof of either needs a second tree in each header, and so new rules.

**Tried: reading every block of the period.** A prototype made the statement from the SDK's feed, where a node can deny nothing and hide no transfer of 0. The period had 100,000 transfers in 1,538 blocks, of which 5 were the account's, and one was of 0. Node and client shared three cores, on loopback.

| Three runs each | Found | Time | Read |
|---|---|---|---|
| The statement | 5 | 0.13 to 0.32 s | 5 entries |
| Every block | 5 | 4.3 to 4.4 s | 31 MB |

That is 23,000 transfers a second, at 307 bytes each. A chain at its peak of 30,000 grows faster than this reads it, and an hour of that is 33 GB. It would also be paid for each new address, which is the commonest denial and a true one. Nor does it prove an absence before the period, since the genesis has only the root of the first balances. So it was dropped.

To fail for every address that is denied was rejected. The statement of a new address is a common question, and the answer already says that it is the node's word.

**Test.** `b812_…` in `crates/node/tests/api/statements.rs`, seen to fail without the fix. `known_b812` shows the rest.
