# B240. What cannot follow a handover

**How it shows.** The bridge's contract cannot be given a handover, and would pay no deposit after the first. Its commands refuse a chain with `epoch_slots` at once.
Any other chain has a handover once it [changes its parameters](145-changes-without-a-registry.md), and `tessel upgrade approve` warns of that.

The Rust client keeps the first handover that it verifies for each epoch. If a fork gives an epoch two, a feed refuses the other branch's blocks, but cannot make evidence from them. It still asks the nodes for theirs.
Nodes serve blocks without handovers, so `tessel verify` takes one only beside a proof that has them.

**Tried.** The SDK's client and queue now follow, and the bridge lists later deposits for a refund ([155](155-the-sdk-across-handovers.md)). Checkpoints follow too ([146](146-what-copied-the-parameters.md)).

**Test.** `known B240` in `bridge/test/relay.test.ts`.
