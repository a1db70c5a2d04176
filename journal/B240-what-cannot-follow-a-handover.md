# B240. What could not follow a handover

**How it showed.** The bridge's contract could not be given a handover, and paid no deposit after the first. Its commands refused a chain with `epoch_slots`.

The Rust client kept the first handover that it verified for each epoch. If a fork gave an epoch two, a feed refused the other branch's blocks, but could not make evidence from them.

**Mended.** The SDK came first ([155](155-the-sdk-across-handovers.md)), with checkpoints ([146](146-what-copied-the-parameters.md)). The contract now verifies handovers ([200](200-a-bridge-across-handovers.md)), and
both feeds seek the culprits in the last epoch that the branches share ([201](201-retired-keys-in-the-sdk.md)).

Nodes serve blocks without handovers, so `tessel verify` takes one only beside a proof that has them.

**Tests.** `B240` in `bridge/test/handovers.test.ts`, `bridge/test/epochs.test.ts` and `sdk/test/handovers.test.ts`, and `crates/client/tests/handovers.rs`.
