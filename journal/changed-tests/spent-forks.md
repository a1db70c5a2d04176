# Tests that changed with rule E13

Nobody else has checked these yet.

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| The mock node of `client/tests/handovers.rs` | Its "fork by leavers" was signed by 0, 1 and 2, while 1, 2 and 3 left | It is signed by 1, 2 and 3 | Validator 0 was the whole remaining set, so two tests demanded [B814](../B814-a-fork-that-is-found-too-late.md). No assertion changed |
