# What a restart keeps, and what a returning validator skips

## Scratch files

Two kinds of work were lost at each start: the pages of a state that was being fetched, and the search for missing finalize certificates ([B192](B192-a-search-from-height-one.md)).

| Where to keep them | For | Against |
|---|---|---|
| In the store's log | One order of writes | Gigabytes that are soon deleted would go through segments and folds, and a vote's write would wait behind them |
| In files of the host | The store is unchanged | The simulator would need its own, and a restored store would not match them |
| **In `store/scratch`, written by a worker** | No vote waits. The simulator's disk has them too | A job more |

Each file is written whole, with a checksum. A missing or damaged one reads as never written, and errors are ignored, since all of it can be had again.

**Pages** are saved 1,024 at a time, so a kill loses about 800 kB and a small state writes nothing. They are saved without their paths, which would nearly double them. So they are not checked one by one when they are read, but
the whole state is. If that fails, the files go and all is fetched again. A download is taken up only for the same block: the chunks that two states share cannot be told without the new state's paths.

**The search** goes newest first, since receipts are mostly of new blocks, and notes its place every 1,024 blocks. Starting at the tip with no note would have been simpler, and would forget a gap at each restart.
A store with no note is searched once, at 128 blocks a slot. At most 256 gaps are remembered, and one that was asked for eight times gives way to a new one.

## The last state of a chain that moves

With its ration mended, a validator that is 900,000 transfers behind would still execute them all, which took 17.7 s of processor time. It was 181 blocks behind, so peers had saved no state since.
Only a chain that stood still made it take the last state, because a hole in its history was then for good. With keepers it is not.

| How peers could offer a recent state | Costs |
|---|---|
| Save one more often | Writes, on every node and all the time |
| Hold every 16th in memory | Up to two more copies of what 32 blocks have changed, all the time |
| **Hold each for a second, and for four slots if somebody asks** | A block or two of changes. Three that are asked for at most |

A validator tries that once in 16 slots, if it lacks over 32 MB of bodies and those are twice the work of the state. Only a block of the last slot will do, so liars cannot lead it to an old state.
Colluders can take a peer's three places, and on slow links the second is over before the request comes. The try then costs two slots, after which it goes on by bodies.

**That left followers with no way on.** An upstream that comes back by such a state has neither the bodies before it nor the last saved state, and a new follower stood for 20 s until the next was saved.
A black-box story found that. Such an upstream now fetches those bodies for it. It still denies any that a saved state covers, since that is quicker.

| 900,000 transfers behind, on real processes | bc055182 | Now |
|---|---|---|
| 3,000 accounts, until it has the last block | 56.7 s | 1.0 s |
| 400,000 accounts, until it has that; until it votes | | 3.2 s; 5.1 s |
| The same as an archive; as one that the chain needs, until it votes | 63 s and 79 s to catch up, with 3,000 accounts | 5.6 s; 4.9 s |

Each is one run, on a shared machine. The 63 s and 79 s are from the report of the bug. We did not run the new rations alone on this case. A patch that only widened the old one took 12.6 s.
