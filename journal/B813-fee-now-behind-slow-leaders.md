# B813. `fee_now` is too low while slow leaders cut short blocks

**Open.** Found by a model, in mending [B118](B118-full-blocks-of-long-transfers.md).

**How it shows.** The node names the least fee, though block after block leaves that fee out.

**Cause.** A slot counts as crowded by its bytes, and a header does not say that its leader had no time for more. No fix was tried.

**Test.** `known_b813` in `crates/ledger/tests/ledger/forwarding.rs`.
