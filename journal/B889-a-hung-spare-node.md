# B889. A hung spare node delays a new client's first proof by 8 s

**Open.** With one sound node and one hung, after epoch 0, `tessel send --timeout 6` fails every time. A program that uses the SDK also stays alive for 20 s after its last call, and its watch of an unpaid address was up to 41 s late.

If the hung node is first in the list, `balance` and `history` took 34 s before the fix of [B887](B887-a-hung-node-and-a-stale-answer.md). That was not measured again.

**Cause.** A client [waits for every node's handovers](340-clients-and-a-second-past.md). It gives the hung node a second turn of 4 s because other nodes brought handovers. The SDK never cancels those requests.

The first 4 s are the price of that rule. No fix for the rest has been tried.

**Found by** an independent test of the clients, by a model.
