# B268: throughput collapsed on thin uplinks

**How it showed.** `slow_uplinks` offers four validators 5,000 transfers a second for 30 s, on uplinks of 10 Mbit/s that they are not told of.
With seed 878700 at 8316f049, 58,091 transfers were unsettled 90 s after the load had ended. Every other round was lost, and the block after it held six transfers.

**Cause.** The socket pushed back, so the queue stood in the node's own outbox. Votes and pings passed it. But shards shared each peer's queue with forwarded transfers, and waited behind up to 12 MB of them.
Only blocks without shards got through, and each lost round had the backlog sent again.

**Fix.** Transfers wait apart, have one turn in four beside shards, and are dropped after a second. In one play each, 74,600 were paid in 140 s before, and all 150,369 within 54 s afterwards.

**What failed.** A leader that makes smaller blocks after losing one did not mend it. Nor did a ration on forwarding while hops took over 400 ms (c1617712, removed in fe20eecb), probably since pings stayed quick.
In the simulator, whose queue is in the link, the ration took the p99 of three seeds from 57, 47 and 45 s to 32, 45 and 38. But a node cannot tell a thin link from a long one:
on links of 1.9 s it left 43,000 of a gateway's 150,000 unpaid, where all are paid without it. So a bottleneck beyond the host still has no congestion control. In the simulator that costs time, and all are paid.

**Test.** `b268_a_backlog_of_transfers_neither_keeps_shards_back_nor_outlasts_its_round`, and `blackbox/run slow_uplinks-878700`, which needs root.
`known_b268_…` in `crates/ledger/tests/ledger/forwarding.rs` shows what is left. [Early refusals](375-refusing-early.md) now bound the backlog that is sent.

**With [lanes alone](508-one-path.md).** `known_b268` went with the bursts that it counted. Parcels have no congestion control either, and a thin uplink has not been measured again, so this stays open.
