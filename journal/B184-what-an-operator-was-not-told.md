# B184. Risky advice on a healthy chain, and no word of a conviction or a lost seat

**How it showed.** A validator with an empty record logged that the chain was not advancing, and advised `signer init`, while the others finalized. A convicted validator's `status` exited 0.
One whose seat a copy of its key had taken said only that all its peers were silent.

**Causes and fixes.**

- The advice went by the flag `is_stalled`, which every start begins with. It now needs a quorum's answers, and a probe that peers answered five slots after the last new block. A plain timer would have advised it to a node that is cut off.
- The node compares the evidence with its own number, and says so in its log, status, page and metrics.
- Peers' greetings already said where they send a validator's messages, but that was compared only with an announced address. It is now compared with the listed one too.
  A name can lead to different addresses at different hosts, so this is reported only if a third agree on one address and the node is unheard.

**Tests.** `b184_*` in `cli/tests/user/operator.rs` and the replica's `validator/tests/starting.rs`. Each failed without its fix.
