# B706. Commands that share nothing can sign one transfer

**How it showed.** Two equal `send`s with no journal and no `/tmp` in common signed the same transfer in the same slot, and both printed its receipt.

**Cause.** A transfer does not name its order.

**Fix.** In part, and it is open. `send` now picks its transfer's life from 150 to 450 slots, so two such commands agree once in 301 times. Otherwise one is paid, and the other exits 1. `pay` cannot do that, since it waits out that life after a rise in fees.

**Left, with no fix.** There are two parts.

*One transfer for two orders.* Two commands with equal orders share nothing, and start together. Each can choose only a fee, a nonce and a last valid slot, from finitely many, and both choose by the same program. So they choose alike with some chance.
Each then sees just what it would see alone, since a receipt holds no signature. Refusing that receipt would refuse every payment. A wider choice of slots lowers the chance, but a stuck transfer then takes as much longer to fail.
That proof holds only while a receipt is all that a command needs. It could sign with a random nonce, and look for its own signature in the block's body. Each payment would then download up to 2 MB, and could not be confirmed once that body is pruned. That was not built.

*An id twice.* A command is to pay the id `x`, and the wallet's next nonce is 5. In one case nothing else is going on. In the other, a payroll elsewhere has signed `x` with the nonce 6, and that transfer is on its way to a node.
No answer of any node differs, so the command pays in both, or never pays at all. The other transfer is valid whoever takes the nonce 5.
Only the payroll could prevent it, by signing no row before the last is final. The manual's million rows would then take days.

Both need commands that share no journal, which the manual rules out unless each has a `--nonce` of its own.

**Test.** `known_b706_…`, in the command line's `journals`.

**Found by** a model that read the project's journal for faults that were left.
