# B445. The Rust feed forgot a fork that it could not prove

**How it showed.** By comparison with the SDK ([201](201-retired-keys-in-the-sdk.md)). A feed saw two handovers that close one epoch, found no node with the blocks that convict, and went on crediting from the next node.
Within an epoch it would have stopped for good.

**Cause.** The search across handovers was a function with no memory: it gave evidence or nothing. Reading it showed three more gaps.

- A feed credited a branch that ran on past a close which its own verifier knew, even if that epoch's keys were retired.
- It took the earliest parting of all nodes, and only then asked whether that was retired. So retired keys could hide a live fork.
- A node that streamed a block, and would not serve it by height, ended the search before any handovers were compared.

**Fix.** The feed keeps the epochs in which it has verified two final branches. While one of them is not retired it credits nothing: each call searches again, with the next node as the witness, and returns `Diverged` or `Forked`.
Before a search it asks every node for later handovers, so that retired keys stop it only until an honest node answers.

Handing the fork to `FeedReader`, whose search is already for good, would not do. It needs both sides' justify certificates to begin, which come with the blocks, and it cannot resume if the keys prove retired.

**Limit.** The cursor did not record this until [B510](B510-a-fork-that-the-cursor-forgot.md).

**Tests.** The two `b445` tests in `client/tests/handovers.rs`, both seen to fail without the fix. None covers the second gap, or a feed that resumes once a parting is retired.
