# 535. A leaner wire

2027-01-10.

## The problem

Among 1,200 at 30,000 transfers a second, on paths of 1,500 bytes, a validator sent 3,463 datagrams a second and spent 97 ms a second on receiving and sending them.
The skeleton on the same hosts sent 2,614, for 52 ms and 8 more for coding.

These are one validator's datagrams in a second at 3,000 transfers, from the simulator among 1,200. They add up to 617, and real processes sent 613.

| Kind | Datagrams | Bytes each |
|---|---|---|
| Shards, of 175 batches | 493 | 890 |
| Certificates and calls | 44 | 600 |
| Votes | 40 | 330 |
| Greetings to packers, pings, and their answers | 29 | 190 |
| Headers | 5 | 970 |
| Parcels, their answers, and deals | 8 | 470 |

So nearly all that grows with the load is shards. The differences from the skeleton were:

| | Tessel | The skeleton |
|---|---|---|
| A shard's piece | 1,024 bytes | 1,366 |
| Packers, each of whose batches has shards to spare | 16 | 8 |
| Packers' signatures | 28% of the receiving thread, in a drill among 25 | None |
| Hashes of shards and their paths | 10% of it | One hash for a batch |
| In the lab, a delayed datagram waits | Sealed, in memory of its own. Copying is 19% of the sending thread | Unsealed, and shared by its recipients |

Both already use `sendmmsg` and `recvmmsg`. Trains gain nothing here, since a relay has one shard for each peer. System calls were not counted again: see [entry 487](487-fewer-wake-ups.md).

## Wider shards

| Option | Verdict |
|---|---|
| Pieces for 1,500 bytes everywhere | Tunnels would get two datagrams for each, and twice the losses |
| Several lanes' shards through one relay at a time, as a train | Sixteen shards for 250 peers take a relay 190 ms |
| Pieces of 3.5 kB everywhere, as trains of fragments | Not built. One lost fragment costs a whole piece, and a spare piece is three datagrams |
| **Probe each path, and let the packer follow two thirds of the validators** | Chosen |

[Entry 488](488-datagrams-for-tunnels.md) rejected probes because a path that narrows is a black hole until the next. Now only shards count on them. Votes, answers and repairs stay narrow, and the hole lasts for 46 s at most.
A probe that the kernel had fragmented would pass for whole, so none is sent that is longer than the host's own route.
A wide datagram costs as much quota as the narrow ones that it stands for, and a relay is charged what a shard takes on the narrowest link.

The wrong guess was that the hosts among 1,200 had an MTU of 60,000, so jumbo pieces were built first. **They gain nothing on the Internet, nor in the runs among 1,200.** They stay as a third value of the same type.
Up to 24 validators keep narrow shards. The simulator has no probes, so its shards are always narrow, and its adversaries send no wide ones.

## Longer rests

A joint check of packers' signatures took about 0.2 ms however few it held, and there is one for each read. Every prompt datagram used to bring a read of the shards' sockets, and so did a rest of 16 ms.
Now a rest lasts until 96 kB should have come, from 16 to 36 ms, and only a header or an outline ends it.

- At first any urgent message ended it. That gained nothing among 25, where parcels' answers and votes come all the time, and 4 to 7 ms in the benchmark.
- With 40 ms, the second read would race the request for a repair at 80.
- Ending the rest once was not enough, since a cited batch may be just behind its header. So the next rests take 6, 12 and 24 ms.
- Half of the votes of release 0.3.0 seem able to wait, so a node that hears one does not rest for 8 s.

## What each gains

By `cargo bench -p tessel-lanes`, which feeds one real transport and lanes' machine as among 1,200. These are the receiving thread's ms a second, three times each in turn, on one core of a busy virtual machine.

| Transfers a second, and paths | Datagrams | The old rests | The new |
|---|---|---|---|
| 3,000, on 1,280 bytes | 655 | 22, 24, 24 | 16, 17, 17 |
| 30,000, on 1,280 | 2,942 | 44, 47, 49 | 41, 41, 40 |
| 30,000, on 1,500 | 2,586 | 44, 42, 47 | 33, 38, 38 |
| 30,000, on 9,000 | 1,070 | 33, 32, 36 | 24, 27, 26 |

Drills of 25 at 5,000 a second filled their four cores, so their waits say little. Twice each, a validator sent 1,440 and 1,410 datagrams a second on paths of 1,420 bytes, 1,276 and **1,449** on 1,500, and 1,117 and 1,006 on 9,000.

Drills of 10 at 6,000 a second on `world` ran six times each in turn, before the short rests after a header were added:

| | Receiving, ms a second | The wait's p50, ms | Its p99 |
|---|---|---|---|
| The old rests | 31 to 33 | 553, 583, 570, 577, 671, 643 | 793, 806, 833, 811, 1,010, 912 |
| The new | 24 to 27 | 569, 574, 585, 592, 603, 649 | 813, 830, 832, 838, 846, **1,127** |

In the first four pairs the p99 rose by about 20 ms, which led to the short rests. Whether they mend that was not measured on one commit.

## What stands in the way

- **Packers' signatures** still take about a fifth of the receiving thread. In the batch's own job each would cost 3 µs, but a forged first shard could then spend a lane's quota.
- **Framing.** A shard that can be checked alone carries up to 171 bytes, so its piece stays a ninth shorter than the skeleton's.
- **Spare shards and repairs** are about a quarter of the datagrams at the peak. Fewer packers would need fewer, and a longer tick would too, at a cost in waiting.
- **Sending** was not made cheaper for each datagram. It took 11 µs among 1,200, and the skeleton's 6.6.
