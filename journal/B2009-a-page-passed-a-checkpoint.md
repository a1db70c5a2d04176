# B2009. A page of the feed from another past passed a checkpoint

**Found by** an independent test of the bridge and the verifiers, by a model.

**How it showed.** A founder's key signed another end of epoch 0, and a payment after it. Given the true checkpoint, both verifiers refused the receipt, and took the same block as a page. Both took a receipt of epoch 0 at height 999, though the checkpoint closed that epoch at height 1. They differed on evidence with no handovers, on two byte-order marks, and on a malformed checkpoint.

**Cause.** Pages were checked from the genesis alone, and only handovers were set against the checkpoint.

**Fix.** One check, in each verifier, is put to every block that a saved proof calls final: in an epoch that the checkpoint has closed, it is no higher than that close, and is no other close. The SDK now judges the three smaller cases as `tessel verify` does.

A first version also refused another block at the close's own height, or with a later beat. That stops no forger, who picks both freely, and a pinned vector is such a block. A false block below the close cannot be told offline (B390).

**Test.** `B2009` in the bridge's `checkpoints`, which asks both verifiers. It fails without the fix.
