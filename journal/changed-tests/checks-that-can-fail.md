# A checker that judges backlogs and new blocks

No scenario, load or seed changed. Nobody else has read these changes yet.

## The checker and the simulator

| Change | Why it is no weaker |
|---|---|
| A liar's receipt from a private branch is not taken for a transfer's place ([B2210](../B2210-a-private-receipt-was-taken-for-the-first-place.md)) | That receipt was excused already. Any two others must still agree, which a planted test shows |
| Simulated stores keep the handovers to a later fork ([B2211](../B2211-simulated-stores-forgot-the-way-to-a-fork.md)) | They keep one copy, and a real node two. With that emptied the checker reports `halting`, which it did not before |
| A fork's signers are counted in its own epoch | That is the rule. The quorum of the genesis was too high for a set that had shrunk, and too low for one that had grown |
