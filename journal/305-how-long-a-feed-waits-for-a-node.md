# How long the SDK's feed waits for a node

A feed must not credit while one of its nodes can show a fork, and no node may stop it. A silent node may be either, so no rule gives both.

| Option | Verdict |
|---|---|
| Rest any node that takes over 0.5 s, and wait half a slot | What we had. A distant or busy node's proof came late ([B720](B720-a-slow-nodes-proof.md)) |
| Wait for every node without end | One dead node stops all deposits |
| Wait a whole turn before every page | A liar holds a feed to 100 blocks in 10 s, so it may never catch up |
| **Wait a whole turn, and let one answer stand for all that was final before it** | Chosen |

A turn is the client's `timeoutMs`, and at most 10 s. A node that lets one pass is still asked, and is not waited for until it answers in time.
Once a node has cost over a turn, and over an eighth of the time, it is excused for blocks that are older than its last answer. Crediting those is the same as if the feed had been quicker. New blocks always wait.

**Cost.** A node that hangs delays a feed, or a new process's first block, by 10 s once. It was 2 s. A liar that always answers just in time can delay each deposit by up to two turns.
