# B889. A hung spare node delayed a new client's first proof by 8 s

**Found by** an independent test of the clients, by a model.

**How it showed.** With one sound node and one hung, after epoch 0, `tessel send --timeout 6` failed every time, and so did `--timeout 0`. A program that used the SDK stayed alive for 20 s after its last call, and its watch of an unpaid address was up to 41 s late.

**Cause.** A client [waits for every node's handovers](340-clients-and-a-second-past.md). It gave the hung node a second turn of 4 s because other nodes had brought handovers. A short deadline was stretched by just one such turn. The SDK's open requests held its process. Its watch turned to each node in order while an address was unpaid, and waited for all before each statement.

**Fix.**

- Only a node that has answered gets another turn.
- Among several nodes, a deadline that leaves no time for a first answer is stretched by 8 s.
- The SDK names the node that it waits for, and that wait ends with the call's signal. Its requests for handovers keep no program alive.
- Its watch stays at a node that keeps up. It still asks a silent node for the unpaid address, and heeds a late answer, but does not wait.

**Cost.** The first 4 s remain. The hung node may be the only honest one, so a client that did not wait could be shown a second past. A request to a host that drops packets can still keep a program alive for 10 s.

**Test.** `b889_…` in `client/tests/handovers.rs` and the command line's `questions`, and B889 in the SDK's `handovers` and `statements`. Seen to fail without the fix.
