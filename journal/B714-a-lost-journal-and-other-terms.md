# B714. An id that a lost journal paid is paid again with other terms

**How it showed.** An id was paid, and its journal lost. With another payee, amount or tag, the id is then paid, where the journal would have refused it.

**Cause.** A transfer does not name its id, so [the comparison with the chain](300-the-journal-against-the-chain.md) goes by the terms.

**In part.** If any place still has [that nonce's record](335-one-record-for-each-nonce.md), the id is refused, whatever else is lost.

**Left, with no fix.** Take two wallets whose journals lack their one payment, the very same transfer. The first made it with `--id a`, and lost that journal. The second made it in a way that the manual describes, and has lost nothing:

- with `--id b --nonce 0` on another machine, as `send --help` advises;
- with `transfer submit`, or from the SDK;
- with a plain `send`, before the manual's `pay --journal journal`;
- with a plain `send` of bf61214a, which kept no lasting note of it.

Each is now asked to pay `a` with other terms. A transfer does not name its id, so the command has the same arguments, files and receipts in both. The first must be refused. Refusing the second too would stop each of those uses at its next id.

| Way out | Why not |
|---|---|
| Refuse both until `--reconciled` is given | The second wallet would need a new number after each such payment. A script that fills it in by itself also waives the check for equal payments, which is the one that stops a payroll from being paid twice |
| Refuse only if the payee is the same | Those uses pay the same payees too, and an id with another payee is still paid |
| Put the id in the transfer | It is a new format for every wallet, block and bridge, and both wallets above have paid already |
| Look for the id in the signature, which it now [salts](B706-one-transfer-from-two-machines.md) | Payments of earlier builds have no salt, so the two wallets above stay alike. A salt cannot be read back, so each new id would be signed once for each unknown payment: 10^12 signatures for a million rows after a lost payroll of that size |

**Test.** `known_b714_…`, in the command line's `journals`.

**Found by** the model that wrote that comparison.
