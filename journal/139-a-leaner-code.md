# A leaner code, and voters who relay

## Fewer bytes

All of a body's shards take 3.3 times its length at 47 kB, 2.9 at 160 kB and 3.2 at 2 MB. [Dealing two thirds of them](137-dealing-shards.md) changes no commitment, and makes that 2.8, 1.9 and 2.1.
Among 1,200 real processes at 10,000 a second it was 1.9, and a validator sent 11.4 Mbit/s in all.

Other commitments were calculated for 160 kB, where a shard has 1,024 bytes of data:

| Option | Data in a shard | Why not |
|---|---|---|
| Hashes of 20 bytes in the path, under a full hash of the body | 1,152 | 11% fewer datagrams, for a new version of the rules in every verifier of bodies |
| The tree's top four levels beside the header | 1,152 | The same gain, and no shard could be checked or relayed before its header |
| No path from relay to receiver | 1,344 | 24% fewer, but one liar spoils a rebuild, and finding it takes a round trip |
| One path for a relay's whole share | 1,024 | Among 1,200 a share is one shard |

None was built. The best safe one saves 0.6 µs of a link for each transfer, of some 43 on a round's path.

## A code of rate one third, with voters who relay

A leader can give its body to just enough voters, so that the next leader must fetch it. If any third of the shards rebuilds a body, and each voter sends its own to everyone as it votes, then a certificate means that the body is on its way to all.

That was tried on top of the usual deal: `journal/trials/voters-relay.diff` in eb3a3adf. Among 40 simulated, with 13 running `sabotage`, at 200 a second for 120 s, with seeds 1 to 3:

| | Fetching | Voters relay |
|---|---|---|
| Wait, p50 | 4.1, 4.3, 4.2 s | **3.6, 3.5, 3.4 s** |
| Wait, p99 | 9.9, 10.2, 9.0 s | 10.7, 9.9, 9.7 s |
| Longest wait | 10.8, 11.0, 10.0 s | 14.1, 12.8, 12.8 s |
| Cut to valid, p99 | 3.5, 3.3, 3.5 s | 2.2, 2.2, 2.4 s |
| Healthy, 100 validators at 3,000 a second: wait; Mbit/s | 614 / 900 ms; 4.5 | 615 / 902 ms; 13.2 |
| Rebuilding 160 kB | 1.4 ms | 2.6 ms |

It does what it should: withheld bodies come a second sooner, and the median falls by a sixth. But the tail is no better, and the longest waits were worse, which we did not trace. It does nothing about a leader that drags its round or withholds the header.
Among 1,200 every validator would send 1,199 more datagrams a round, whatever the body's size, where it now sends about 215.

So it is not built. If it is taken up again, let only a sample of voters relay, and only for some slots after a certified body had to be fetched. That needs no other code: a sample of four times the shards needed holds enough honest voters, though some send the same shard.
