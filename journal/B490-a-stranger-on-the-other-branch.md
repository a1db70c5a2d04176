# B490. A newcomer never learned of a fork

2027-01-09. Fixed. Found by seeds 9202621, 9205729 and 9209347 of [`explore --seats`](167-forty-thousand-scenarios.md).

**The fault.** In each, an honest key sat down after the fork, so only its own branch knew it. Its peers there were the culprits, and honest validators who were on the other branch and dropped a stranger's datagrams.
One of its upstreams had halted with the proof. But a node with a seat asked its upstreams only for later handovers, so it ran on for good with no evidence.

**B491, by seed 9219679.** A follower asked one random upstream for its status in each slot, whether that was up or not. With one of five up, it learned of the fork after 25 s, where 20 are allowed.

| Option | Verdict |
|---|---|
| Take evidence in datagrams from strangers | Rejected. Anyone could then make a validator check signatures |
| Let a stalled validator follow its upstreams for a while | Rejected. It would leave just when a stalled chain needs it, and culprits who keep its branch moving would keep it blind |
| Ask every upstream for its fork in each slot, off the core thread | Chosen. It mends both, and costs each upstream one empty answer in a slot for each node that names it |

An upstream that does not have the asker's epoch answers with its status. The asker then polls it in ever earlier epochs, as validators do, so the two find a fork that neither knew of. A node that has halted hands the proof in.
All four seeds now pass. The simulator draws these calls' delays apart, so a run in which they find nothing is as it was.

**A wrong turn.** The first test of B490 passed without the fix. The simulator told a node how far its upstreams' handovers went without verifying them, so it took another branch's, which a real node refuses. It no longer does.

**What is left.** Two branches still never meet if no honest node on one knows a key or names an upstream on the other. A client that sees both must then hand the proof in.

**B492.** In seed 9324529 a new node was 26 epochs behind, and had the evidence after 20.007 s. An upstream showed a later fork only if it was itself behind that epoch, so the asker went there one handover at a time. It now always does, and the asker fetches the handovers in pages. The simulator does so too, though with no delay for the pages. `b492` in `lab/tests/reseating.rs` failed with the simulator's change alone. A validator with no upstream still goes one handover at a time.

**Tests.** `b490` and `b491` in `lab/tests/reseating.rs`, and `b490` on real nodes in `node/tests/seats/main.rs`. Each failed without the fix. The real nodes' test covers fetching the proof, and only the simulated one covers the polls and handing in.
