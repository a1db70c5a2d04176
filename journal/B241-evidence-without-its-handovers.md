# B241. Evidence without its handovers

**How it showed.** A tester forked a chain of real nodes after epoch 0.

1. A node that had halted then lost its store. It stayed halted, by the file `evidence`, but what it served no longer verified, and `tessel evidence` called the node a liar.
2. Given two receipts of the fork, `tessel verify` asked for blocks from the nodes, and then called those invalid.

**Cause.** The handovers were only in the store, and a halted node fetches nothing. And nodes serve blocks without them.

**Fix.** The file holds the handovers that its evidence needs, and a node whose store has fewer serves those. `verify` lends a block the handovers of another file.

**Tests.** `evidence_of_a_later_epoch_keeps_its_handovers_when_the_store_is_lost`, and `payments_go_on_across_handovers_and_their_receipts_verify_with_only_the_genesis`. Each fails without its fix.
