# B2317. A signer's hostile node can approve changes

**Found by** a model, in [entry 463](463-building-the-remote-signer.md) and [entry 465](465-a-signer-that-trusts-no-node.md).

**How it showed.** A hostile node of a remote signer can approve changes of the chain for its seat. One that you shut out keeps the network key, and can lie to validators that are starting.

**Cause.** An approval is the node's own file, and every node of a seat has its network key.

**Open.** Approve only at the signer. Only a new key ends the rest.
