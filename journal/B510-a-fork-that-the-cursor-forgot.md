# B510: a feed that had seen a fork credited again after a restart

**How it showed.** [B445](B445-a-fork-that-the-feed-forgot.md) named it as a limit of the Rust feed. The SDK's was worse: it searches for the culprits without returning, so its caller had nothing to act on.
Both also forgot a proved fork. A supervisor that restarts the program after `Forked` resumed crediting, if the node with the evidence was down by then. And the other branch's certificates, which no honest node may hold, were lost.
The command line keeps no cursor: `tessel watch` reads statements, and the manual says that it does not look for forks.

**Fix.** The cursor has `forks`: each epoch in which the feed verified one, and the ends of the branches that it holds. A new feed credits nothing from it, and goes on searching with those ends.
It drops a fork only when handovers show that its signers are retired (E13). Otherwise keys that have left could stop for good a client that had not yet heard of their leaving.
The field is left out when empty, so old cursors open. An older client refuses a cursor that has it.

The caller must save that cursor. We weighed three ways to hand it over in the SDK:

| Way | Verdict |
|---|---|
| In the error | The search may never end, and the guide's loop catches nothing |
| A callback | Programs that exist do not pass one. `blocks` has it, as `onFork`, since each of its steps is a block. The bridge's relayer uses it |
| One more step with no deposits | Chosen for `deposits`, since the guide's loop saves it unchanged |

We did not put the evidence in the cursor, since it can take megabytes.

**Limit.** A program that is killed between seeing the fork and saving the cursor still forgets it. In Rust, the caller must save `Feed::cursor` after the error.

**Tests.** Three named `b510` in `client/tests/handovers.rs`, and three named `B510` in the SDK. All were seen to fail without the fix.
