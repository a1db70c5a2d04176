# B714. An id that a lost journal paid is paid again with other terms

**How it showed.** An id was paid, and its journal lost. With another payee, amount or tag, the id is then paid, where the journal would have refused it.

**Cause.** A transfer does not name its id, so [the comparison with the chain](300-the-journal-against-the-chain.md) goes by the terms.

**In part.** If any place still has [that nonce's record](335-one-record-for-each-nonce.md), the id is refused, whatever else is lost.

**Left, with no fix while a receipt names no id.** Take two wallets. One has paid the id `a`, and lost its journal. The other has made the very same transfer for the id `b`, or by cold custody. Each is now asked to pay `a` with other terms.
The command has the same arguments, files and receipts in both. The first must be refused, and the second paid.

| Way out | Why not |
|---|---|
| Refuse both until `--reconciled` is given | A wallet that ever paid in another way would need the option for ever. It also waives the check for equal payments, so those wallets would be less safe |
| Put the id in the transfer | It is a new format for every wallet, block and bridge, and does nothing for payments that are made already |
| Derive the signature's nonce from the id | The same goes for past payments. Receipts hold no signatures, so each unknown payment would cost its block's body, and a signing for each new id |

**Test.** `known_b714_…`, in the command line's `journals`.

**Found by** the model that wrote that comparison.
