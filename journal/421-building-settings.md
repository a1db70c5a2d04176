# 421. Building orders, settings and wages

2027-01-10. [420](420-orders-settings-and-pay.md) fixed the bytes. This is how the state, the store and catching up hold them, and what that costs.

## Where settings live

| Option | Why not |
|---|---|
| A field of `Account` | Statements hold millions of accounts in lists, and execution copies two for each transfer. With the settings inside, each would be three times as large |
| A pointer in each node of the tree | It would be the quickest to ask, but ties settings to a layout that is still being tuned |
| An ordered map | Every untagged transfer asks about its recipient, and would walk five levels once a million accounts have settings |
| **A sparse table of rows of 64, with a bit for each account** | Taken. "None" is two reads, and one comparison on a chain with no settings |

`cargo bench -p tessel-ledger --bench settings` executes 25,000 transfers among 400,000 uneven wallets and hashes both roots, on one thread and without signatures. These are medians of 15 blocks, in two runs each, on a host whose load was over its cores. So compare only within a column.

| ms | At first | With the longer leaves hashed in lanes | Bytes a transfer |
|---|---|---|---|
| Plain, and no account has settings | 48, 42 | 57, 54 | 74.0 |
| Plain, and one in a hundred has | 52, 46 | 61, 60 | 74.0 |
| Plain, and all have | 137, 123 | 103, 122 | 74.0 |
| Orders of one wallet | 58, 43 | 57, 68 | 77.0 |
| Orders of all wallets | 185, 168 | 123, 176 | 77.4 |

The benchmark `block` ran alternately before and after the change, with no settings. With signatures a block took 97, 121 and 114 ms before, and 119, 123 and 112 after. With those already checked it took 59, 68 and 60, and then 65, 69 and 59.
So any cost is under this host's noise.

**A miss.** Plain transfers were to become no slower. That holds only while few accounts have settings. They cost a tenth more when one in a hundred has them, and twice as much when all do, since a changed group of eight hashes each neighbour's longer leaf again.
Keeping each leaf's hash in its record would spare the neighbours, and was not tried.

The tree later became twice as quick, which left that cost standing alone. So a row now has a bit for each account that requires tags, and an untagged payment reads no record. A group with a longer leaf is hashed once and not twice, and its records are asked for before the short leaves are hashed.
The two builds ran alternately on one core. The three changes were not timed apart.

| ms | Before | After |
|---|---|---|
| Plain, and no account has settings | 24.1, 23.9, 26.5 | 22.1, 21.6, 26.1 |
| Plain, and one in a hundred has | 26.2, 23.3, 27.3 | 24.2, 24.4, 27.8 |
| Plain, and all have | 68.7, 64.1, 78.9 | 34.3, 32.6, 40.0 |
| Orders of one wallet | 34.4, 35.2, 36.8 | 36.8, 29.3, 35.8 |
| Orders of all wallets | 121.7, 93.1, 112.6 | 79.8, 102.3, 91.5 |

**It is still a miss,** of about a tenth with one in a hundred, and of a half with all, where it had grown to 2.8 times. A leaf with settings takes three blocks of SHA-256 where a plain one takes one, so only another format could close that:
a leaf of 49 bytes, with a hash of the address and the settings in the address's place. It would need a table of those hashes, and every verifier to change again.

## Going back

An old balance is proved by taking blocks back, so a change's spelling holds the policy before it, and the set of numbers has one shape however it was reached.
A span sums what its blocks did to each account: the earliest policy, the fees, and the orders' numbers at about a byte each. Since the earliest change wins, spans and blocks can still be taken back in any order.

## Snapshots

The first guess was that a page of 16 accounts could not hold their settings, and that the leaf would have to put a hash in place of the address. But a message takes four datagrams, and the fullest page is under 3.5 kB.

One account may have millions of pieces, so those travel apart, in runs of 16. Each is checked alone by the counts in the tree's hashes, and the longest proof is under 5.1 kB. With one hash over the whole list, one liar among many peers could have spoiled a download unnamed.
A chunk's balances would not always fit a message with their settings. The peer then sends them empty, and the chunk is fetched by pages. A peer that says so falsely costs only bytes.

Runs are not saved as they come, so a restart fetches them again. A chunk's records are written whole into a snapshot when any has changed: 41 bytes a piece, before compression.

## Earlier verifiers

The program and the SDK of 71f73975 were given all 15 proofs of [vectors-settings.json](../docs/vectors-settings.json), and agreed with each other.
They accept the receipts of a change, of a spending key's payment, of an order and of a wage, the feed that holds them, a cancelled order's proof, and a plain account beside one with settings.
They refuse the three true proofs that show settings, and all five false ones. The bridge's contract mints for orders unchanged.

## What 420 overlooked

A client takes a receipt from a retired epoch only if the live chain shows the nonce as used. No count shows that of an order, so the SDK refuses such a receipt for now.
The run that holds the number would prove it against `used`, and needs no new format.
