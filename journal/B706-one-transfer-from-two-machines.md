# B706. Commands that share nothing can sign one transfer

**How it showed.** Two equal `send`s with no journal and no `/tmp` in common signed the same transfer in the same slot, and both printed its receipt.

**Cause.** A transfer does not name its order.

**Fix.** In part, and it is open. `send` now picks its transfer's life from 150 to 450 slots, so two such commands agree once in 301 times. Otherwise one is paid, and the other exits 1. `pay` cannot do that, since it waits out that life after a rise in fees.

**Left, with no fix while a receipt names no order.** Take two commands with equal orders that share nothing and start together. Each can choose only a fee, a nonce and a last valid slot, from finitely many, and both choose by the same program.
So they choose alike with some chance. All that either then sees is what it would see alone, so both report that one transfer. A wider choice of slots lowers the chance, but a stuck transfer then takes as much longer to fail.

They can also pay an id twice, if one has transfers on their way beyond the wallet's next nonce. Those are valid whoever takes the nonces before them, and the other command cannot see them.
Waiting a minute after each payment from outside would narrow that, and not end it: two payrolls that sign the same first transfer never see one. Only sending one row for each final block ends it, and a million rows would then take days. Neither is done.

**Test.** `known_b706_…`, in the command line's `journals`.

**Found by** a model that read the project's journal for faults that were left.
