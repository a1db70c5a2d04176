# 114. What epochs still need

2027-01-08.

After [113](113-handing-over.md), in the order in which it is of use. None of it has been tried.

| Work | What is known |
|---|---|
| The SDK's client | `Nodes` should hold the verified handovers, as `client/src/epochs.rs` does. `Runs`, `Feed` and `Inquest` each take one `Chain`. The queue of withdrawals must not store all handovers with each receipt, and must store slots before `blocks_per_slot` can change |
| The bridge | A `handover` in the contract. Only then can new chains have epochs by default |
| Signals | Chains of rules 3 and 4 close no epoch. They need the first operation, a `Statement` for it, and `Proposal::verify` to take a closing header of version 4. A shard of rules 3 has no room for a tag, but epoch 0 needs none. Records must then move to version 6 at the handover |
| Terms that follow from the state | `Chain::next_terms` needs none, so a node closes an epoch before it has executed it. Later rules must send the terms with the closing block, and check them against its hash. Today other terms stop the node |
| Sets that change | `Roster`, `Relays`, `Peers`, the transport and the keepers of history take `0..size`. `history/stock.rs` draws each era's keepers once in a run. `Pool` and `Draft` copy their parameters once |
| Checkpoints | The file needs its handovers, and filling in must cross epochs backwards |
| Retired keys | A fork in any old epoch halts a node, which is right only while no key retires |
| The spec | `Node.tla` and `Signer.tla` are rooted at the genesis, so only the rules are replayed across a handover |

Smaller things:

- Every start verifies every handover, with one pairing check each. With short epochs on an old chain that will show.
- Finalize certificates that a peer left out are asked for again only in the present epoch.
- `GET /v1/evidence` gives one epoch's evidence: that of a fork, or else the last that was written.
- If a quorum restarts at a handover, it may start by L12 twice, once in each epoch ([B243](B243-two-starts-across-a-handover.md)).
