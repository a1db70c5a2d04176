# B240. What cannot follow a handover

**How it shows.** Only on a chain with `epoch_slots`. Each of these refuses at once, and says why:

| | Lacks |
|---|---|
| Every command of the bridge | A way to give the contract a handover. It would pay no deposit after the first |
| The SDK's `Client`, and so its queue of withdrawals | Fetching handovers, and a search for evidence in the right epoch. Its verifiers take the proofs that `tessel` saves |
| `tessel checkpoint`, and a node's `checkpoint` | Handovers in the file, and filling in headers over several epochs |

The Rust client keeps the first handover that it verifies for each epoch. If a fork gives an epoch two, a feed refuses the other branch's blocks, but cannot make evidence from them. It still asks the nodes for theirs.
Nodes serve blocks without handovers, so `tessel verify` takes one only beside a proof that has them. The black box's checks know only epoch 0.

**Tried.** Nothing. [114](114-what-epochs-still-need.md) has the order of the work.

**Test.** `known B240` in `sdk/test/versions.test.ts`.
