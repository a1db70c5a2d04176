# A withdrawal queue

**The problem.** The guide told an exchange to keep a counter of nonces, save before sending, raise fees and collect failure proofs, and gave it no code for
that. The example took its nonces from a node, paid one order in each block, and never raised a fee.

**The rule that was chosen.** An order gets a nonce with its first signature, and keeps it. A higher fee and a later expiry are both another transfer with that
nonce, so the chain itself pays at most one. The queue then needs no failure proof, no clock and no node's word to be safe.

| Option | |
|---|---|
| A new nonce after each failure proof, as the example did | Needs a proof for every transfer of the order, and a node finds an old rival only by its id |
| Move an order by itself when a stranger uses its nonce | The stranger may be the queue's own past, after a restore from a backup. It would then pay twice. So the queue stops, and a person calls `skip` |
| Take the first nonce from the chain | A mistyped folder would look like a new queue, and pay everything again. It is 0 unless given, so that mistake stops it too |
| Give a nonce when the order arrives | An order that the wallet cannot cover would hold up all the rest, and could not be cancelled |

| Where to keep it | |
|---|---|
| One appended file, with checksums | Needs a lock that a crash releases, which Node.js lacks, and must tell a torn end from damage |
| SQLite | A native dependency, in Node.js 20 |
| Numbered entries, each synced under another name and then linked into place | Chosen. Only one process can win a number, a torn write never has a name, and a table with a primary key does the same |

**Measured,** with the devnet and the payer together on two cores.

- Two processes on one journal were killed 301 times. Of five nodes, one lied and handed in old transfers, one froze on batches, one answered from the past and one never answered.
  The fifth passed nothing on for 6 s in every 16. For 1,588 orders, half of them equal, 2,188 transfers were sent, each saved first. The feed showed 1,588 paid, one for each order.
  `TESSEL_KILLS=300 TESSEL_GIVE_UP_MS=900000` repeats that in `sdk/test/kills.test.ts`, which otherwise kills 20 times.
- 5,000 orders took 21 s, since 250 go into each block. Their journal had 14 MB, and was read again in 0.1 s.
- Four planted bugs each failed a test: a new nonce for a new signature, a lost race for an entry taken as won, signing past a stranger's nonce, and signatures kept only in memory.
  The last failed by never finishing.

**Left open.** No real power was cut: writes were made to fail, and files were cut short. The journal is never compacted. After a restore from a backup, the queue cannot see
transfers that are still in flight, so it now [seals each batch on the chain](B17-paid-twice-after-a-restore.md). `tessel send` does not know of the journal, so it must not share the key. This replaces the example's half of [37](37-paying-once.md).
