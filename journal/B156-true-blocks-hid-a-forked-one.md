# B156. True blocks kept the watcher from a forked one, and its deposit was minted

**How it showed.** A colluder had the contract accept 1,200 true blocks, and then its forked one. The watcher's node was honest, and 120 ms away. After a delay of 120 s, 5,000 forked tokens were minted, in two runs of two.

**Cause.** Each accepted block cost a round trip and a whole body, one at a time, the highest first. The colluders choose what is accepted, and an EVM chain accepts faster than that.

**Fix.** No order is safe, so the watcher must be the faster. It compares headers: a page of up to 256 where eight or more blocks are neighbours, and otherwise a summary each, with 16 questions open at once.
It asks nothing about heights that the node has not reached. Only a block that is not confirmed in that way is fetched, and first any whose header differs. A round ends by time, so evidence and the alarms do not wait for a list.

The same fault was in reading events. Providers refuse a query with too many logs, so enough decoys would have blinded the watcher. A range that fails is now read in halves.

**Test.** Those named B156, in `bridge/test/watch.test.ts`. Three failed before, and the fourth guards B21 for pages. In the tester's case the bridge froze after 3.5 s, as it does with no decoys.

**Cost.** Up to 16 connections to each node, and 4 Mbit/s for 16 pages to arrive in time. The SDK takes no summary of over 1 MB.
Decoys that are far apart still cost a question each, but each then needs a certificate, for 322,000 gas among 1,200 validators. By calculation, a node that is 120 ms away confirms about 100 of them a second, and a chain with 60 million gas in 12 s accepts 16.
On a much faster EVM chain, keep a node near the watcher.

**Attacked.** An independent tester had the forked block accepted first, and then nine true ones in each of 45 pages in every EVM block. Nine bought 235 kB of headers, which 4 Mbit/s could not keep up with, and the last accepted went first. So the forked height was never asked for, and 5,000 tokens were minted, in two runs of two.
Now a page covers only neighbours that are at most two apart, a summary is asked to list no transfers, and half of the open questions are for the first accepted. Two more tests named B156 failed before. In the tester's case the bridge froze in the next EVM block, twice of twice.
That the watcher is the faster is now among the README's assumptions.

**Found by** an independent tester of the clients and the bridge.

**Since then** the bridge [mints only what watchers have signed for](101-a-bridge-that-fails-closed.md), so there is no race, and this code is gone.
