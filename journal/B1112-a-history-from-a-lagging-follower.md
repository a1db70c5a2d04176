# B1112. `tessel history` failed beside a good node

**Found by** a model that read the fix of [B971](B971-one-lost-request.md), and then ran real nodes. An independent test of the clients, by a model, found the long list.

**How it showed.** A validator was listed with a follower that was 2.5 s behind it. `history` failed, and said that the node keeps no statements. A follower that was one block behind was enough if the list took over 10 s to read. Also, a first node that proved the wallet and then hung used up `--timeout 20`, though the second was well.

**Cause.** The follower's list was refused for being older than the validator's proof, and it got only three tries in a second, or one if that was long. And the nodes were asked one after another, each until it failed.

**Fix.** `history` waits for a node to reach that proof before it reads the list. `history`, `balance` and `transfer build` ask the next node as well once one has failed, or 4 s have passed. A history that brings 500 transfers in that time is left to finish. A node whose failure may pass is asked again for 10 s. The error that is shown is a follower's, if one was listed.

**Cost.** If several nodes are listed and none can answer, the command fails after 10 to 20 s, and not after 2 s.

**Test.** Two named `b1112_…` in the command line's `questions`. Seen to fail without the fix.
