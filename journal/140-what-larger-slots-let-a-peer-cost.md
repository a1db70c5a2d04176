# What larger slots let a leader or a peer cost

[The bounds](../docs/protocol/wire.md) were for a round a second. These changed, for 1,200 validators with twenty beats and 8 MB in a slot. **All are calculated.** No adversary in the lab sends junk of these sizes.

| | Four beats, 2 MB | Now | Why |
|---|---|---|---|
| A peer's datagrams, each second | 2,500 | 4,900 | One gateway may forward every transfer. Four times the quota would have let colluders send twice what anyone needs |
| What one relay sends of a body of 2 MB | 4 shards | 6 | With a third down, the rest carry the whole code |
| Unnamed shards that one peer can have kept | 12 | 12 | Two shares, for three |
| Shards that a peer is sent on request, in a round | 8 | 12 | Its ration of replies is unchanged, and binds first |
| Junk that a third of the leaders can have relayed, each way | About 14 Mbit/s | About 90 | Their turns come five times as often |

## Junk

Shards leave before their header, so a leader can have one body relayed and propose another. A relay allowed the room since the last final block. With short beats that is always 2 MB, and a third would have cost 140 Mbit/s.
It now goes by the head, which leaves two or three beats' share.

Relaying more than one beat's share only under a signed header would halve that again. But a leader could sign the header and give the round up, for about 77 Mbit/s, so it was not built.
Ninety fits a link of 200 Mbit/s beside full slots. It does not fit five validators on one such link.

## The siege

Every row of `cargo xtask siege` ran once, on a machine that was busy with builds, before relays got their order and headers their wait. Its rows attack the inbox and history, and none has a hostile leader.

| | Measured | Target |
|---|---|---|
| The longest step amid junk votes | 4 ms | 50 ms |
| A wait amid 70 Mbit/s of urgent messages; behind 399 forgeries | 3; 2 ms | 500 ms |
| 300 blocks amid 93 Mbit/s of long messages | 1.0 s | 1.6 s |
| A withheld body of 2 MB: on `world`; from crowded peers; with 30% lost | 0.61; 0.66; 2.2 s | 4 s |
| 1,200 blocks on links of 1.9 s: no signer silent; half | **18.2; 16.1 s** | 12.4 s |

All others were met. To see whether the new sockets caused the misses, that row ran again on reserved cores, with them and with the old code for sockets.
With the new it took 10.6 s five times and **15.9** once. With the old it took 10.6 or 10.7 s five times. [Entry 98](98-congestion-control.md) has one of 15.8 s in six, from before this work.
Each miss fetched far more than the others, 77 to 141 MB for 43 to 51. So the miss is older, but these few runs cannot show that it is no more frequent.

## Colluders ahead of a shard

For a while, seed 96001414 of the simulator's sieges had colluders take 517 ms ahead of a shard or request, where the bound is 500. It passed again after other changes, none of them meant for it, and was not traced.
It looks like [B60](B60-honest-peers-in-debt.md), which is open. In a small chain a relay now has up to twice as many shards, so its backlog is longer, and B60 may show more often. A relay returns only one shard a round to the leader for that reason.
