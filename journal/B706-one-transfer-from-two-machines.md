# B706. Commands that share nothing can sign one transfer

**How it showed.** Two equal `send`s with no journal and no `/tmp` in common signed the same transfer in the same slot, and both printed its receipt.

**Cause.** A transfer does not name its order.

**Fix.** In part, and it is open. `send` now picks its transfer's life from 150 to 450 slots, so two such commands agree once in 301 times. Otherwise one is paid, and the other exits 1. `pay` cannot do that, since it waits out that life after a rise in fees.

**Left.** That chance, `pay`, and a given `--valid-for`. Nor can a command see another journal's transfers that are not final yet, so it may pay their ids too. Both need an id in the signed transfer.

**Test.** `known_b706_…`, in the command line's `journals`.

**Found by** a model that read the project's journal for faults that were left.
