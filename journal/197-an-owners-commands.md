# 197. An owner's commands

2027-01-08.

**The problem.** A deposit is a transfer, and an order is another signature ([190](190-deposits-as-transfers.md)). An operator should not have to know that, walk to an offline machine twice, or pay a deposit for an order that is then refused.

- **One file holds both.** `sign` refuses any payment in it but the owner's to its own escrow, so a machine that has been broken into cannot pass a theft off as a deposit. It can still name its own validator key, so `sign` shows the keys.
- **The order is tried first,** by the chain's own rules on the node's registry. A refusal then costs nothing. A node that lies can only hold an order back, or have a deposit paid that can be withdrawn.
- **There is no journal.** The escrow is filled up to what is needed, and the owner's nonce is read before its balance. So a second run pays nothing more.
- **`claim` is a command of its own.** `leave` and `rotate` could have claimed on the way, but founders would then put it off until their key had leaked, when the thief may have claimed first.

**Defaults.** New chains have rules 6 and epochs of a day. A devnet with epochs of five minutes would show seats sooner. But receipts that come from the API have no handovers, so scripts that verify those offline would begin to fail after five minutes.

**Retired keys in the Rust client.** It takes no balance from a retired epoch, and does not stop on a fork of one. Refusing all their receipts would also refuse true ones, to a payroll that is run again. So it refuses those for a transfer that stays valid over 12 hours after that epoch's end.
With epochs of a day that is every transfer which is being sent now. With much shorter epochs it is not. Old keys can still forge an old payment to somebody ([B390](B390-a-second-past.md)).

**A large genesis.** Every command checked all 1,200 proofs of possession on one core. That is now spread over the cores, and a note in the user's home spares later commands the check, as one on a node's disk does.
On eight cores, `tessel history` took 0.89 to 0.97 s to its first request. A development build now takes 0.37 to 0.42 s the first time, and 0.03 to 0.05 s afterwards. Those are three alternate runs of each, with no node to answer.
