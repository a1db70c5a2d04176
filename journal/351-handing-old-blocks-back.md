# 351. Handing old blocks back

2027-01-09

**Problem.** The last copy of a block may be at a node whose address no validator knows ([B632](B632-blocks-that-only-leavers-hold.md)). Lost headers came only from members ([B834](B834-lost-headers-and-upstreams.md)).

**Choice.** A node has questions for what its peers do not give, and each answer leads to the next. It keeps no state in between, so the same code serves when it calls an upstream, and when a follower calls it.
Every node asks its upstreams for their questions once in four slots, and answers from its store. Bodies are checked against final headers, and headers against the hash in their child.

- An archive seldom follows a keeper of the era that is lost. So a validator also takes in what most keepers say that they lack, and a follower what its upstream seeks. The usual rules prune that again.
- A founder that has left often has no upstream. Its number is not given out for 31 epochs, and validators already listen to it, so they now ask it for bodies too. They read only what they asked for.

**Rejected.** Addresses of APIs in the registry would need new rules, and validators keep theirs private. Passing a follower's call on to the next upstream would loop between nodes that follow each other.

**Cost.** One small request to each upstream in four slots. Upstreams that all lie can make a follower hold old blocks.
