# B706. Commands that share nothing can sign one transfer

**How it showed.** Two equal `send`s with no journal and no `/tmp` in common signed the same transfer in the same slot, and both printed its receipt.

**Cause.** A transfer does not name its order.

**Fix.** In part, and it is open. `send` picks its transfer's life from 150 to 450 slots, so two such commands agree once in 301 times. `pay` cannot do that, since it waits out that life after a rise in fees.

If they do agree, their signatures still differ. `send` and `pay` salt each signature with the payment's id, or at random if it has none. Before they call a payment theirs, they fetch its block's body as a follower does, check it against the header, and look for their own signature.
The command that does not find it exits 1, or holds the row back, as when any other equal transfer takes its nonce. Its journal notes that. Two commands with one id sign alike, so both rightly show the receipt.
The salt is hashed into the key's secret prefix, so the signature is plain Ed25519, and a known salt reveals nothing. Tries of earlier builds are found by their signatures too.

At first a few failures ended the asking, so one second of 502s let a twin pass, as an independent test by a model showed. A node is now asked for the whole 10 s, unless it refuses: with a 501, or a 4xx other than 408 or 429. One refusal was at first final, so a single 404 let a twin pass, as the next test showed. A node that refuses gets the few tries that it always had.

**Cost.** One more request after each receipt, or for each block of a payroll, of up to 2 MB. Nodes that hang or fail on it cost each command 10 s, and a payroll that once a minute. So does a node that is down, if all the others refuse. A gateway that refuses it costs 0.4 s for each block. Earlier builds cannot read a journal that has noted such a transfer.

**Left, with no fix.** There are two parts.

*One transfer for two orders, if no node gives the body.* A gateway may hide `/v1/sync`, or the body may be lost. Or all nodes may fail on it for 10 s, after which a payroll does not ask for a minute. The receipt then stands, as it does for `tessel receipt`, which speaks of a transfer and not of an order.
Each command can choose only a fee, a nonce and a last valid slot, from finitely many, so two choose alike with some chance. Without the body each sees just what it would see alone. Refusing that receipt would refuse every payment through such a node.

*An id twice.* A command is to pay the id `x`, and the wallet's next nonce is 5. In one case nothing else is going on. In the other, a payroll elsewhere has signed `x` with the nonce 6, and that transfer is on its way to a node.
No answer of any node differs, so the command pays in both, or never pays at all. The other transfer is valid whoever takes the nonce 5.
Only the payroll could prevent it, by signing no row before the last is final. The manual's million rows would then take days.

Both need commands that share no journal, which the manual rules out unless each has a `--nonce` of its own.

**Test.** Eight named `b706_…` in the command line's `journals`, and one in the protocol's `receipts`. Two named `known_b706_…` show the rest.

**Found by** a model that read the project's journal for faults that were left.
