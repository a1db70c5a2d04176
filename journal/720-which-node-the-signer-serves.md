# 720. Which node the signer serves

**Problem.** A vote promises that the seat keeps a block and some certificates (S7 to S10). With two nodes, those are on the disk of whichever was active, and only the active one talks to peers. The signer chose by the round alone.
So plain kills could stop the chain for good ([B2042](B2042-the-kept-block-stayed-on-the-standbys.md)), and so could a cut at a handover ([B2044](B2044-a-signer-an-epoch-ahead-of-its-node.md)) or a hung disk ([B2045](B2045-a-hung-disk-kept-the-seat.md)).

**The rule.** The record gives two things that were promised: a block, by the highest keep vote or lock, and a round, by the highest vote or noted skip. Each is of an epoch. A node reports its own two, and whether it can vote.

- A standby that can vote takes over from a node that cannot, or that is unheard.
- Any standby takes over if it has more of either promise, for 2 s in which the seat keeps no new block. What it has beyond the promise does not count, or the nearer of two well nodes would always win.
- Being four rounds ahead counts only if the standby lacks nothing promised that the active node has.

If one node has the block and the other the skips, they take turns of 2, 4, 8 and then 16 s. In its turn each shows its part to the peers, and fetches the other. [Serving.tla](../spec/checks/Serving.tla) checks that the seat then votes, in 19,708 states, and that it does not by the round alone.

The signer also passes on two small things that a dead node would take with it: the certificate that closed the last epoch, and a fork ([B2140](B2140-a-standby-knew-nothing-of-a-fork.md)). The node verifies both. What the signer refuses to sign is unchanged.

None of the other options was built.

| Option | Why not |
|---|---|
| The active node says "unheard" when it lacks something, with no new message | The signer cannot tell whether the standby is any better, and an empty one would get half of the time. It is kept for signers of 0.4.0 |
| Report the kept block in place of the round | Beside a node of 0.4.0, skips would always favour the old one. And the skips are promised too: a rebooted peer needs them answered for |
| Take turns in every stall | It needs no word from the nodes, but each turn restarts the five slots after which a node tells its operator what to do |
| The signer stores the block before a keep vote | Up to 2 MB and a sync on the way of every vote |
| The nodes fetch from each other | It needs upstreams that the operator may not have named, and a validator that reads from two kinds of peer at once |
| A halted node keeps the session | Stopping it, as the manual says, would let the standby sign. And a node that had halted on a spent fork could silence its seat |

**Lies.** A node that claims too much can take the session and do nothing, as it could before. No proof would help, since it could as well drop the votes that it has had signed. Safety never rested on the choice (`Remote`).

**Upgrades.** TLS picks `tessel-signer/2` if both ends have it. A node of 0.4.0 does not say what it keeps. It is presumed to have the block while it waits, and once active only when it has had that keep vote signed. So a new signer mends B2042 for old nodes too.

**Wrong guesses.** One counter of doublings for both kinds of turn would have been reset by a cut-off node's first quiet seconds, and on slow links the other would never have had time to fetch. And a standby first counted repeated votes as a sign that its seat votes, which a deaf node sends for ever.
