# 340. How a client tells a second past from the true one

Keys that have left can sign blocks and handovers of their own epochs ([B390](B390-a-second-past.md)). A client with one honest node must not believe those. Both clients have the same rules, in `panel.rs` and `panel.ts`.

| A lying node | The client |
|---|---|
| Hides the handovers that show the leaving | Takes every node's handovers before it believes a proof. An answer stands for one epoch's time from [the node's last block](B1111-a-stale-answer-that-stood.md), or until a new handover |
| Shows forged handovers | Finds the parting by bisection, and refuses every proof, unless a cursor vouches for an epoch in which that fork is spent |
| Shows a forged block between true handovers | Believes a block of an old epoch only if hashes lead to it from that epoch's closing block, or if all its nodes have it |

An epoch is old if the set has changed since, and either 32 handovers have followed, or its leavers and a third of today's set make its quorum.

**Rejected.** Always following the hashes takes up to 432,000 headers for each epoch, so a year's statement would read over 100 GB. If all nodes have the block then an honest one does, which is as safe. Going on without a silent node would be cheaper, but a liar could wait for the honest node to be down. A client with one node asks nothing more, since that node can hide the handovers anyway.

**Cost.** A new client of a chain that is over an epoch old makes one or two more requests of each node. A node that hangs delays its first proof by 4 s, once. Each old block costs a request to each node. While a node is down or lies, an old epoch costs its headers once.

A hung node may be the honest one, so a first payment cannot both ignore it and be safe. That holds on a chain that was founded with no epochs too, since it may have been upgraded and its founders may have left. The Rust client's `send` once made an exception there. Without it, a hung node delays such a program's first receipt by 4 s.

**Forks are noted on disk** as soon as they are verified, and before the client asks whether they are spent. The next start judges the note again, and drops it if so. A cursor holds both certificates of a fork, so that E13 can tell its culprits. An earlier release's cursor has none, and keeps the old test.

**The bridge's contract** refuses a fork whose culprits have been under a third for 31 handovers, or whose epoch is retired. That differs from E13 in two ways. It knows no slots, so it counts only handovers. And P214 promises that a retired epoch cannot freeze it, though nodes may still halt on such a fork. Watchers then sign nothing, so nothing is minted, and they must close the bridge.
