# Tests that changed with rule E13

[A second reader](third-reading.md) checked those up to bb79dd1a.

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| The mock node of `client/tests/handovers.rs` | Its "fork by leavers" was signed by 0, 1 and 2, while 1, 2 and 3 left | It is signed by 1, 2 and 3 | Validator 0 was the whole remaining set, so two tests demanded [B814](../B814-a-fork-that-is-found-too-late.md). No assertion changed |
| The review's test that folds do not rewrite old evidence | Measured the writes of 9,000 blocks beside 365 epochs of charges | `b668_…` in `store/tests/evidence.rs` | It demands that the manifest, which is all that folds rewrote, does not grow by one page. The long test was not run again |
| The review's test of one liar and one thawed key on real nodes | Waited out 31 epochs of real time | `b656_…` in `protocol/tests/seats.rs` | Nodes halt by that one function, and `b390_…` in `node/tests/seats/leavers.rs` shows that they do |
| The black box's `all_proofs_verify` | Refused any evidence that came with its handovers, as a node's download does | Verifies such a file from the genesis by those handovers | formats.md allows them, and every signature is still checked. `fork_across_seats` failed on it with seed 429931, and the same record now passes |
| The new story `fork_across_seats` | Its crowd polled both branches, with three checks waived | The crowd stops at the fork, nothing is waived, and the story verifies both sides' evidence by formats.md | The checks know one branch's handovers, so a true proof from the other would have failed by chance |
