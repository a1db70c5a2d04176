# B520: an overloaded chain does not count as crowded

**How it showed.** Among 300 real validators at 20,000 a second, each leader was sent about 20,000 datagrams of transfers in its round, and a third of the blocks were short while the backlog grew.

**Cause.** Nodes forward less only once a slot is 70% full. Blocks of 1 MB took 0.8 s, which fills 62%.

**What failed.** In cd08041d a node sent a leader about two and a half times what one block had lately taken from it, once two of the last eight final blocks were large.
In [the simulator](265-a-swamped-leader.md#each-change) that halved the datagrams and gained no wait. Among 100 simulated validators under `sabotage` it did no harm, on two seeds.
But among 300 real ones under `sabotage` the busiest wallet's median was 27.9 s, for 2.8 before, and 4,169 transfers expired. Those hosts were slower, and the rules had changed too, so the cause is not proved.
Yet blocks held 1,000 to 2,000 transfers while a backlog waited. A stall also makes large blocks, and after one the next leader needs everything. So we took the change back.

A later pair of runs on one set of hosts did not bear that out. Among 300 under `sabotage`, the p99 was 7.3 s both before and at 15126315, which had the change.
At 20,000 a second that build waited 2.9 s at the median and 14.3 at the p99, for 4.9 and 19.8 before. It had other changes too, and each ran once. So taking this one back may have cost a gain. Try it by itself, on slow hosts too.

On [starved hosts](283-three-hundred-on-crowded-hosts.md#was-it-the-hosts-or-the-code) over a quarter of the transfers expired.

**Fix.** Nodes accepted far more than any chain could pay. They now [refuse early](375-refusing-early.md), and hold about three slots' worth.

**Left.** A leader that cannot keep up is still sent several blocks of that backlog, which costs capacity. And a node needs about two slots to notice, in which it accepts all that comes.

**Tests.** `b520_…` and the others in `crates/ledger/tests/ledger/backlog.rs`. `known_b520_a_leader_is_sent_many_blocks_of_a_backlog_while_blocks_are_large` shows what is left.

**With [lanes alone](508-one-path.md).** No leader is sent a backlog now, so `known_b520` went with its cause. Nobody has yet measured the waits of a long stall again, so this stays open.
