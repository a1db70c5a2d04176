# A state that can be kept many times

*First written on 2027-01-04, in 3de98d1.*

**The problem.** A validator holds the final state, one for each block that is not final yet, and older ones that the API
or a snapshot is still reading. 400,000 accounts in a flat tree take 45 MB (48 bytes and two hashes each), so copying it for
each block cannot fit in 256 MB.

**Options.**

1. One flat tree, changed in place, with an undo log. It is the quickest, but every reader needs a lock, and two blocks of
   one slot cannot be executed side by side. Not built.
2. A trie keyed by address. It can prove that an address has *no* account. But bodies name accounts by number, so a second
   map would have to be committed to as well. Not built.
3. A persistent tree keyed by account number, whose versions share their unchanged subtrees. **Chosen.**

The one free number is how many accounts make a page, inside which no hashes are kept. `cargo bench -p tessel-ledger` with
`PAGE_LEVEL` changed: 400,000 accounts, blocks of 12,000 Zipf transfers, on a machine that was busy with other work. Each
time is the median of 21 blocks in one run, and includes the ids' tree.

| Accounts in a page | State, with its directory | Each further state | Hashing a block |
|---|---|---|---|
| 2 | 64 MB | 5.4 MB | 35, 28, 30 ms |
| **4** | 43 MB | 5.5 MB | 34, 31, 37 ms |
| 8 | 35 MB | 6.3 MB | 37, 38, 36 ms |
| 16 | 32 MB | 8.6 MB | 60, 52 ms |

Four and eight are within the noise of each other. Four was the first guess, and stays.

Addresses are found through a few shared sorted runs of (fingerprint, number), at 16 bytes an account. The fingerprint is a
hash, not a prefix, since anyone can pay any 32 bytes and so choose a prefix.

**What it costs.** There is no proof that an address has no account. And nothing but a fee of 1 limited new accounts, which
are never removed and all live in memory, at about 110 bytes each: a full block can open 19,000. That was finding 16 of the
first audits, and there is now [a fee for opening one](34-fees.md).
