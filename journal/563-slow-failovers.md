# 563. Why do some failovers of a needed seat take over 2 s?

[466](466-a-failover-in-under-a-second.md) had 15 of 256, and did not trace them. Its drill was run with one of four validators down throughout, at 500 transfers a second, with every event logged. Three or four chains shared three cores.
The signer is not the cause: a standby has resumed 40 to 100 ms after a kill, about 520 ms after a silence, and within 850 ms of a cut from its peers. **It then loses rounds, for two reasons.** Neither was mended here. [610](610-an-operators-first-day.md) mends the second.

## B1564: it does not follow a deputy

The others let a deputy lead the dead validator's turns (L14). A node that has just resumed has seen no finality, so it is not steady and appoints nobody. It drops the deputy's header, each time that is repeated, and votes to skip after 600 ms. The others need its vote, so they wait out their deadline of 1.5 s, and the next leader waits 0.3 s more. That makes 1.9 s, or 2.8 s if the round began late.

In a build that logged dropped headers, 51 of 256 failovers took over 1.7 s. The new node had dropped a deputy's header in 43 of them, which include all 15 of over 2 s. In five others no block was proposed in the round.

## B1565: it cannot read its predecessor's batches

A lane's key is new at each start, so a node never learns that of its own seat's earlier run. If a leader cites such a batch, the node fetches the body after 0.8 s (C3). But a round that follows a skip ends 0.62 s after its proposal, and the next outline gets a new 0.8 s. So round after round is lost, 0.93 s each, mostly until the seat itself leads. Both failovers of over 3 s in that build showed this.

By reading, the same holds for any needed voter that cannot get a cited batch. That was not tried.

## Two trial mends

1. Until it has seen two finalities, a validator appoints a deputy for the present round once the leader is absent by L9.
2. An outline inherits the time of patience from an earlier one with the same parent that lacks one of the same batches.

| Build | Failovers | Median | 90% | Over 1.7 s | Over 2 s | Over 3 s | Most |
|---|---|---|---|---|---|---|---|
| As it is | 192 | 0.86 s | 1.98 s | 46 | 15 | 3 | 5.6 s |
| The same, with the log of headers | 256 | 0.82 | 1.96 | 51 | 15 | 2 | 3.9 |
| With 1 | 256 | 0.85 | 1.39 | 11 | 6 | 5 | 5.8 |
| With 1, again | 256 | 0.86 | 1.55 | 15 | 10 | 4 | 5.7 |
| With 1 and 2 | 256 | 0.80 | 1.46 | 16 | 6 | 0 | 2.5 |

The first makes the second fault more frequent, so they belong together. The second was not run alone, and the builds are of different commits. Each is under ten lines. They are not kept, since the first changes a rule of the spec, the second fetches more bodies in a stall, and neither has been through the simulator.

**A wrong guess** was that the new node lacked batches in the usual slow case too. It does lack some, but P6 brings them.
