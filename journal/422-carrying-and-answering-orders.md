# 422. Carrying orders, and answering for them

2027-01-10. [420](420-orders-settings-and-pay.md) fixed the bytes and [421](421-building-settings.md) the state. This is the way from a client to a block and back, and how the lab checks it.

## In a batch

An entry takes the four flags that 420 gave it, so a plain one keeps its bytes. Orders and changes wait for nothing: each runs at its place, or is left out.

420 had validators check a change's amount, tag and signer on arrival. That was dropped. Execution refuses such an entry anyway, and a packer that wants to waste its quota can do so with well-formed junk.

A packer told repeats by the first 8 bytes of the id. Anyone can sign another's transfer with a key of their own, which would then have kept the owner's signing out of every lane.

| What a repeat shares | Verdict |
|---|---|
| The id's 8 bytes XOR the key's | A table of 2^32 keys, made once, halves the work of hitting a victim's |
| The id and the signer in full | 64 bytes for each entry of each live batch, in place of 8 |
| **8 bytes of a hash of both, and of the id if the own key has signed** | Taken. A plain transfer costs nothing more |

## A repeat

Two workers sign one order with different fees or last slots, so their transfers have different ids.

| The loser hears | Verdict |
|---|---|
| `nonce_used`, and looks the order up | One more request for each repeat. Eight workers on the same orders would make seven for each payment, and each brings a certificate of its own |
| The first receipt, whatever its terms | A script that reads only the 200 would book another payment as its own |
| **The first receipt if payee, amount and tag agree, and otherwise `nonce_used` with that transfer** | Taken. In a stream, the repeats of one block share its certificate |

A look-up by id still speaks of that id alone, so it says `nonce_used` of a signing that lost.

**420 let any rival prove that an order had failed.** A node could so have shown a worker the proof that its signing had lost to an equal one, and the worker's user would have paid again under a new number. Now the rival must have other terms.
Verifiers of 71f73975 accept such a proof, but their wallets cannot sign an order.

## The lab

`orders_per_second` makes two firms of wallets 0 and 1. Orders leave nonces alone, so the firms need no wallets of their own, and go with any other traffic. Five orders in twelve are sent twice: as they were, with another fee, on other terms, as a cancellation, or under the old key.
Others have far numbers, or pay an account that requires tags, with a tag or without. Each key lasts two to five slots, and a thief goes on with it. `explore` does this in one seed of three.

The checker has its own pages, pieces and hash, from the manual's words. It reads the spending key from its own state, and checks each signature under that. It also plays the clients' receipts, with the key that each client used.

Three planted bugs are each caught: an order paid again, a replaced key's transfer taken, and a deposit with no tag.
`scenarios/load/orders` held every promise as a drill of seven real validators on `world`, with kills, a partition and handovers: of 21,498 transfers, 17,110 were paid, and the rest were refused as repeats, rivals, thefts or deposits with no tag.

The first 80 such seeds found one bug, in three of them. Once it was mended, 100 new ones found none.

**B1420.** The pool knew a transfer by its id. One that it held under the old key, and that was signed again with the new, was called pending and then dropped as `not_spending_key`. A signing by another key is now judged by itself, and replaces a spending key's.
Its tests are `b1420_…` in the ledger's `settings`, and those three seeds in the lab's `orders`.
