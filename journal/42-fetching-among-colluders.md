# Fetching among colluders

The second round of audits showed that under a third, acting together, could keep an honest node from fetching what honest peers
held. Where the quorum needed that node, the chain stopped. Each bound had been set, and tested, for one hostile peer at a time.

| The audit's scenario, simulated once | Finality resumed after, before | After |
|---|---|---|
| 20 of 61 crowd the history lane | never, in 82 s | 10.2 s |
| 5 of 16 are decoys | 49.7 s | 1.7 s |
| 12 of 121 are decoys, and 28 are down | 422 s | 1.5 s |
| 40 of 121 are decoys | never, in 1,132 s | 1.5 s |

## Crowding the history lane

Colluders asked within their rations until the lane was full. Then a peer could queue only its reserve, 21 kB among 1,200, so every
longer answer was dropped. **The tests missed it** because they asked only whether a *short* message still fitted a full lane.
`peer-protocol.md` even named the weakness, as a slowdown.

| Option, argued and not built but for the last | Why not, or why |
|---|---|
| Queue requests, and read the store when the lane has room | Whole parts and resent fragments do not come from the store, and could still fill the lane |
| Keep taking turns by frame, and evict from whoever was served most | At a 400th of the lane 500 kB take 19 s, and the asker has long asked another |
| **A virtual clock** | One rule gives the order and the victim. Answers leave whole, so the asker's waits need not change |

It gives a fair share, and no more. Colluders that have saved up go first for a while, and [that is still weak](../docs/protocol/wire.md#where-the-bounds-are-weak).
The first two drafts of the test wrongly expected every answer to be prompt after half a minute. In one the honest peer took more than a
400th, and in the other it took just that, and was dropped once in six times. The test now compares its bytes with a 400th at every moment.

## Decoys

Colluders answered polls late with an old header, and never sent a body. Any answer made its sender a helper and stretched the wait, and
level honest peers answer no polls. So the node asked one decoy after another, 8 s each. **The tests missed it** because their
adversaries lied or were silent, and both are caught. None gave true and useless answers.

Now only an answer that is complete, true and new counts. That can be earned too, so each retry also goes to a peer drawn at random.
Polls already did. Two more holes turned up on the way:

- Quick helpers can shrink the wait to 0.5 s, and retries then pushed a slow honest peer's request out of the 96 remembered. Now 512 are.
- One false denial started an archive's 150 slots of patience, so any long wait for the body ended in a snapshot and a hole. They now
  start when a third have denied it. If over two thirds are honest and up, a third of all have passed that block, and give it or deny it.

## Unfinished messages

Colluders had themselves polled, and so were spared like the honest peer. The largest holder then lost, which was the honest answer of 2 MB.
**The test missed it** because none of its colluders had been asked. Now the oldest message loses, so what was hoarded goes first.
Capping invitations so that all fit was not built: six of the longest messages fit, 32 pieces are asked for at once, and colluders
could hold the six. A poll's answer has no known length.

## Keys of abandoned blocks: not mended

They do stay in an archive's index, and a test shows it. Deleting them needs each block's ids kept beside it, and must spare the keys that
a rival of the same height shares, or a paid transfer would not be found. Indexing only final blocks would put the costliest write before
the receipt. The [threat model](../docs/protocol/threat-model.md#not-promised) has the bound.
