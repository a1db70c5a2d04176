# B2300. An image of a remote signer can sign a conflict

**Found by** a model, in [entry 465](465-a-signer-that-trusts-no-node.md).

**How it showed.** An old image of a remote signer can sign a conflicting vote, if its node is hostile. It was found by reasoning.

**Cause.** After a power cut, a signer must sign before any new block exists. A hostile node can show an image just what it would have seen then.

**Open.** Signed answers from peers would close it. They were passed over for their cost, so it is not shown to be impossible.
