# 75 bytes a transfer, and proofs that need no search

*First written on 2027-01-04, in 3de98d1.*

**The problem.** A signed transfer is 189 bytes. At peak a slot brings 12,000, which is 2.27 MB: more than a block.

**Chosen:** account numbers and variable-length integers, with the chain id and the nonce left out
(`crates/ledger/src/compact.rs`). The benchmark's transfers take 75.0 bytes, 64 of them the signature, and a full block held
26,787 in the backlog test. That is 2.2 times the peak. The last valid slot is written as its distance from the block's, so an
expired transfer has no spelling, and a wrong nonce shows up as a bad signature: two rules that need no code.

Weighed on paper and left:

- Flags for "same fee and expiry as the last transfer" would save about 2 bytes, and make each transfer depend on the one before.
- Half-aggregated Ed25519 signatures would save 32 bytes. But a transfer could then not be taken out of a block and forwarded
  again, and there is room enough without it.

**What it costs.** A body cannot be read alone. To give old receipts without old states, the store keeps each sender's first
nonce beside the body, and any later state supplies the addresses, since numbers never change.

**Failure proofs.** "It is absent from the chain up to its last valid slot" sounds like a proof as long as the chain. But
nonces are used once and in order. If the sender's leaf still shows the nonce unused at that slot, the transfer is absent, and
if another transfer's receipt has that nonce, it is absent too. So a failure proof is one balance proof or one receipt.

**The feed** first looked like a finality proof and a list of transfers. That leaves the newest block with a finalize
certificate and no justifying one, since that normally travels in its child. It is the very hole that S6 describes, so a feed
block carries that certificate too. Sending only one address's transfers would be far smaller than 3.3 MB a block, but the
header has no tree by recipient with which to prove that none was left out.
