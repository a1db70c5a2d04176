# 420. Orders, accounts' settings and validators' pay

2027-01-10. **Built: see [421](421-building-settings.md) and [422](422-carrying-and-answering-orders.md).** This is version 9 of the rules, and the only change of the signed formats that is planned. Version 8 brings lanes, and changes nothing that is signed.

## The problem

71f73975 was tried as a payment company and an operator would use it.

- Three workers with no shared disk failed 20 of 30 withdrawals on clashing nonces, and one missing nonce held up 100 more. Paying once rests on 5,700 lines of local journals.
- A deposit with no tag could not be refused, and a leaked deposit key had no remedy.
- A validator that will send 11 TB a month earns nothing.

Three things limit the answer. Plain transfers may become no slower or larger. Verifiers of 71f73975 must go on accepting their receipts. And lanes check a signature before the state is known, with only the table from account numbers to addresses.

## The choice

**`Transfer`, its id, receipts, the feed, headers, terms, parameters and the genesis keep every byte.** The range of a transfer's nonce says what it is:

| Nonce | It is | Signed by |
|---|---|---|
| Below 2^62 | A plain transfer, as today | The account's own key, or its spending key |
| 2^62 + `c`, below 2^63 | The account's change of settings number `c`, counted from 0 | Its own key only |
| 2^63 + `n` | Its order `n`, for any `n` below 2^63 | Either key |
| The same, from the all-zero address | A validator's wage | Nobody |

A pair of sender and nonce is still paid at most once. So the store's index, the `replaced` failure proof and the bridge's contract work for all four as they are.

The first plan was new fields, flagged in the tag's option byte. It kept plain transfers' bytes too, but a feed lists every transfer of a block, and its readers refuse unknown fields.
One stranger's order would have stopped every exchange that had not upgraded, and no deployed bridge could have minted for an order.

## To the byte

The notation is that of [formats.md](../docs/protocol/formats.md). A `bool` is the byte 0 or 1.

### Signatures

    SignedTransfer { transfer: Transfer, signature: [64], signer: address? }

A plain transfer's signature is over its id, as today. **Any other is over `H("tessel/numbered", id)`.** So no earlier wallet can be tricked into signing one by a node that lies about its nonce, and nothing that was signed before gains a meaning.
`signer` is present only for a spending key, and is then neither weak nor `from`. It is not under the id, so a payment that is signed again with a new key is the same transfer.

### Settings

    Policy   { takes_orders: bool, tags_from: u32?, spending_key: address? }
    Settings { policy: Policy, changes: u64, orders: u64, fees: u64, pieces: u64, used: [32] }

An account has settings from its first change on, for good. **Its leaf then holds its 48 bytes and the Borsh of its settings.** Other leaves stay as they are. A balance proof gains `settings: Settings?` beside `account`.
`changes` and `orders` count what it has made. `fees` is the sum, modulo 2^64, of the fees of those that opened no account. `pieces` and `used` describe the numbers of its orders.

**A change** has the amount 0. Its `to` is the spending key, or the account itself for none. Its tag is present, and is 1 if the account takes orders plus 2 if it requires tags. It runs if `c` is the account's `changes`, and replaces the whole policy.
It opens an account for a new spending key, as any transfer would, so that entries can name that key by a number.

- **Tags.** `tags_from` stays if it was present, and otherwise becomes the block's slot plus 3. From that slot on no block holds a transfer to the account with no tag, unless it is from the account itself or is a wage. Nodes refuse one as soon as the change is final.
- **The spending key** is compared when a transfer runs, so a replacement stops all that is pending from its own place in its block on. That key must leave `fees.least + fees.opening` in the account, which pays for replacing it.
  The account's own key can always spend everything. To name an old key again revives its transfers that have not expired.

### Orders

Order `n` runs if the account takes orders and `n` is not used, beside today's conditions on the slot, the balance and the fee. It waits for nothing, and leaves the account's nonce alone.

    Piece { first: u64, level: u8, bits: [32] }

A *page* is 256 numbers from a multiple of 256. A *piece* spans the 2^`level` numbers from `first`, which is a multiple of that. It is a page that is partly used, with `level` 8 and a bit for each number, lowest first.
Or it is a largest such span that is wholly used, with all bits set. A set of numbers has exactly one list of pieces, in ascending order, and `pieces` is its length.
`used` is the hash of that list: all zeros for none, and `H("tessel/piece", piece)` for one. A longer list is cut at the highest bit in which its `first`s differ, and has `H("tessel/pieces", (the left's length as u64, the left's hash, the right's hash))`.

**A number far ahead is paid like any other, and takes one piece.** There is no window, and no floor.

**State is paid for.** A *record* costs `3 · fees.opening`, since a piece takes 224 bytes of memory where an account takes 70. An account's first change pays for one on top of its other fees.
So does an order that is the first of its page, unless `(pieces + 2) · record` is at most the account's `fees` before it. Full pages merge, and their records are free again.
With the default fees a page of orders burns 256 and costs 30, so a wallet that counts up pays only the least fee, once it has paid some dozens. It can pay ahead in the fee of a change. Random numbers cost 31 each.

**A repeat** gets the first receipt from the index by sender and nonce, which every node has already, at `GET /v1/accounts/{address}/orders/{n}`. The state says for ever whether the number is used, so a node that has pruned the block says `history_unavailable`, and never that it is unpaid.
The client compares payee, amount and tag. The fee, the last valid slot and the key may differ.

**To cancel** an order, pay it as 0 to the account itself. Whichever runs first has the number, and its receipt is the proof, alone or as the `rival` of a failure proof.

### Failure proofs and statements

`replaced` is unchanged. `expired` compares a plain transfer's nonce with the account's, and a change's `c` with `changes`. **It is never valid for an order or a wage.** That one signing has expired says nothing of another worker's, and to sign an order again is always safe.

A statement's plain payments have consecutive nonces, and its changes consecutive numbers. Its orders must be as many as `orders` has risen. So no payment can be hidden, and the balance fixes the rest as today. Each line names its order, which is in the nonce.

### Tagged addresses

The key's 32 bytes and then the tag as a `u64`, in Bech32m with the prefix `tslt`: 75 characters. Only people use it, and no proof or payment request holds one. A reader refuses one that comes with another tag.
The prefix differs, so an earlier wallet refuses it and cannot drop the tag.

### Bodies and entries

A plain transfer by the account's own key keeps its spelling in a body. Any other begins with two bytes that spell no number, as a stamp does:

| Mark | It is | Then |
|---|---|---|
| `90 00` | Plain, by the spending key | Today's fields, and the signature |
| `91 00`, `92 00` | An order, by the own key or the spending key | Today's fields, `n` as a number, and the signature |
| `93 00` | A change | Today's fields, `c` as a number, the Borsh of the policy before and of the policy after, and the signature |
| `94 00` | A wage | The recipient, the amount and `n` |

The state says which key that is. The two policies must be the true ones, where an account with no settings has the empty policy. They let a store add blocks up, and take them back, with no rule and no table of addresses.
The nonces that are stored beside a body are those of its plain transfers only.

An entry in a batch takes four of its five free flags. Two bits give the nonce's range: 0 plain, 1 a change and 2 an order. The nonce is spelled less the start of its range, and must lie in it.
Two give the signer: 0 the sender, 1 a number and 2 the 32 bytes, which follow the tag. The value 3 is invalid in both. So a hot wallet's order takes about 4 bytes more than a plain entry.
On arrival a validator checks the signature under the key that the entry names. It needs neither the state nor the rules. Execution leaves out a malformed change, an entry whose signer may not spend, and under rules 8 any with these bits.
**Repeats must be told by id and signer,** since anyone can sign another's transfer with a key of their own.

### Pay

    Pay      { share: u8, settled: u64 }
    Change   { from, to, earliest, deadline, share: { from: u8, to: u8 }? }

The first block under rules 9 appends `Pay` to the registry's Borsh, with a `share` of 50 percent and the origin's `burned` as `settled`. A conviction adds the deposit that it burns to `settled`, so that is never shared.

The first block at or after an epoch's closing slot pays, by its parent's state and registry. With `m` members, the wage is `(burned − settled) · share / 100 / m`, rounded down once.
It goes to the owner of each member that has answered the roll call and is not convicted, in the order of their numbers. `burned` falls by the sum, and `settled` becomes the parent's `burned` less that sum. So balances and `burned` still add up to the supply.
Nothing is paid or settled, and the fees count in the next epoch, if fewer than a quorum answered, if the wage is 0 while the share is not, or if 64 bytes for each payee are more than half of one beat's bytes.

A wage is a transfer from the all-zero address with the fee 0, no tag, the last valid slot 2^32 − 1, and `n` = 2,048 · epoch + the member's number. It opens the owner's account if need be. A block must hold exactly its wages.
That address is weak, so it has no account, and no entry can name it. Among 1,200 the closing block grows by about 16 kB.

The share is changed by an approved change, under rules 9 and up to 90. The option byte of `deadline` then has 2 added, and the two shares follow the deadline. Such a change may keep all other parameters, and is void unless its first share is the chain's.

### The state, snapshots and stores

Settings are a sparse table beside the tree, and the root covers them. A page or chunk of a snapshot carries the settings of its accounts, and so is still checked alone: a full one takes under 3.5 kB of a message's 5.6.
Pieces are fetched afterwards, and are checked against `used`. The lengths in its hashes let any run of them be proved.
A snapshot's layers and the statements' spans gain the settings at their ends, and only if there are any. So **no store is rewritten,** and every old file reads as one with none. An earlier release stops at the handover, as it does at any later rules.

### What 71f73975 accepts

| | Under rules 9 |
|---|---|
| Headers and handovers | All. It takes any `rules` from a handover, and does not read the registry. That is why the share is not among the `Parameters` |
| Receipts, the feed and `replaced` | All, also of orders, changes and wages. A change shows as a payment of 0 to the key |
| The bridge's contract | Mints for orders and for spending keys with no new deployment, since it keeps a bit for each sender and nonce. A vault can require tags |
| Balances, statements and `expired` | For accounts with no settings. It refuses those of any other, so an owner upgrades its own clients before its first change |
| A genesis | Only with rules 4 to 7 |

So **a new chain's genesis still names rules 7,** and each founder's home starts with an approval of the change to the newest rules, with a deadline of slot 0. A quorum makes that in the first blocks, and each saved receipt carries one more handover.
A genesis may name rules 9 outright, for a chain that needs no earlier verifier.

## The options

### Remembering orders

The trial proposed a floor and a bitmap of 65,536 numbers. The table compares that with a list of runs, and with pieces. Times are for checking, adding and hashing in blocks of 2,000, on one core of a busy EPYC, in two runs.

| Orders | Beyond the window when sent | Most runs | Most pieces, and at the end | µs each |
|---|---|---|---|---|
| A million in a row | 0 | 1 | 23, 18 | 0.4 |
| The same, with one stuck | 933,965 | 2 | 23, 18 | 0.3 to 0.4 |
| The same, with 1% never used | 925,087 | 9,906 | 3,896, 3,896 | 0.4 |
| 100,000 by eight workers, one at half speed | 0 | 6,251 | 207, 13 | 0.3 to 0.4 |
| 100,000 shuffled | 34,451 | 24,998 | 391, 13 | 0.6 to 0.9 |
| A million random numbers | 999,999 | 1,000,000 | 1,000,000 | 10 to 12 |

- **A window** lets one stuck order stop a wallet 6.5 s later, at 10,000 a second. If it slides instead, it cancels a slow worker's orders. And 25,000 accounts in a block would hash 200 MB.
- **Runs** are the smallest at rest, but workers that drift apart need 30 to 60 times as many records as with pages, and would have to pay for them.
- **Expiring nonces** forget, so a late retry pays again. A day of 30,000 a second takes 83 GB.
- **Pages that never merge** grow by 2.3 GB a day at that rate.
- **A fee for every new page** fails at speed: all orders in flight lie in pages that are not yet final, so all would pay it. Hence the account's `fees`.
- **Cancelling a whole range** would free a sparse set, but a store could not take it back from the body alone, and a thief could void every future number with one fee.

### Committing to settings

| Option | Why not |
|---|---|
| Flags in the top bits of the leaf's nonce | An earlier wallet would sign with that nonce. A key and a count do not fit |
| A second tree, under `reserved`, with leaves unchanged | An earlier verifier would accept `expired` for an order that was paid, since the account's nonce is below 2^63. A proof would need two paths |
| Keyless accounts that hold the bits | 70 bytes for 64 orders, for ever |
| The operation in the registry's list | 16 in a block, and each rewrites the registry on every disk |

### Paying validators

| Option | Why not |
|---|---|
| By certificates, or to the leader | It pays the near and the quick, and a leader's own junk would be free |
| Divided among those who answered | Each gains from leaving another out. Divided by all members, nobody does |
| Credits that are no transfers | Statements would not add up, and would have no receipt |
| A pool account that each fee feeds | One more leaf in every block, and the pool's own statement would not add up |
| The share in spare bits of `rules` or `seats` | Earlier programs would show and compare nonsense |

## Attacks on the design

The first five changed it.

| Attack | Outcome |
|---|---|
| A thief uses up nonces, so that the owner's change is never next | Changes have numbers of their own |
| A thief empties the account, and takes each top-up, so that the change has no fee | The spending key must leave that fee |
| A payment request for 0, and a node that lies about the nonce, make an old wallet name the attacker's key | That signature is over another message |
| Many wallets fill the lanes with untagged transfers to one account, which then requires tags. One fee voids them all | The requirement waits three slots, so what packers took before it was final is paid, and pays its fees |
| Somebody pays the address that wages come from, and proves by its nonce that a wage expired | That address can have no account, and a wage never expires |
| An entry is signed by a key that may not spend | An honest packer judges it by the final state. A hostile one can fill its quota with junk anyway |
| A thief pays the wallet's coming order numbers | Each shows as paid on other terms, and needs a new number. Nothing is paid twice |
| Validators send junk to raise the wages | With a part `f` of the seats they get back `f · share` of it: a sixth for a third, and at most 90% |
| A leader leaves answers out of the roll call | It gains nothing, and any other leader of the call takes them. **If leaders come to stay for terms, answers must travel in lanes,** so that leaving them out ends the term |
| An account builds the deepest tree, of 55 forks, for 1,680 in fees | Each block that has its order takes 13 to 16 µs more. With 25,000 such accounts that is 0.4 s of one core, so accounts must be hashed on all threads. It was 27 µs before pieces kept their hashes |

Two limits remain. A chain that succeeds a fork starts with no settings, so its wallets take no orders until their owners say so, and must then go on with new numbers.
And a validator that answers the roll call and casts no vote is paid, since no proof could tell it from a distant one.
