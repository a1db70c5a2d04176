# B240. What cannot follow a handover

**How it shows.** Only on a chain with `epoch_slots`. Each of these refuses at once, and says why:

| | Lacks |
|---|---|
| Every command of the bridge | A way to give the contract a handover. It would pay no deposit after the first |
| `tessel checkpoint`, and a node's `checkpoint` | Handovers in the file, and filling in headers over several epochs |

The Rust client keeps the first handover that it verifies for each epoch. If a fork gives an epoch two, a feed refuses the other branch's blocks, but cannot make evidence from them. It still asks the nodes for theirs.
Nodes serve blocks without handovers, so `tessel verify` takes one only beside a proof that has them. The black box's checks know only epoch 0.

**Tried.** The SDK's client and queue now follow, and the bridge lists later deposits for a refund ([155](155-the-sdk-across-handovers.md)). [114](114-what-epochs-still-need.md) has the order of the work.

**Test.** `known B240` in `bridge/test/relay.test.ts`.
