# 740. The numbers of orders come in bundles

**The problem** is [B2060](B2060-a-state-with-orders-never-came.md): a snapshot cost a request for each account that had paid an order, and one for each 256 numbers of a large account.

## Options

| Option | 400,000 accounts with one order each | 10 million scattered numbers | Why not |
|---|---|---|---|
| Runs, as in 0.4.0 | 400,000 requests | 39,000 requests, and about 900 MB | |
| More calls at once | The same requests, each charged 26 kB of the peer's ration | The same | The voting thread was already full with them |
| Small sets inside their page | No more requests | No change | Pages would have to be asked for in two ways while releases are mixed. An account of 20 pieces is still a request |
| **Bundles** | 98 requests, and 2 MB | 1,600 requests, and under 100 MB | |

These are counted, and not measured.

A bundle is planned from settings that are already verified, which give a bound on its spelling. So asker and peer agree on where each begins, and no peer's word says how much there is.
A piece with one number takes 3 to 9 bytes, where Borsh takes 41. Whole sets need no proof. A long run has one proof, and is halved until it fits a message.

## Peers of 0.4.0

They drop the request. Three ways to notice were weighed:

- **By a peer's release.** The replica does not know it, and a liar would name any.
- **By a bundle's tries.** A silent peer's window lets two requests through in 400 ms, so the first try of everything would take 40 s.
- **By the rate,** which was chosen. While bundles bring under 64 kB a second, runs are asked for beside them. A liar can prevent that only by being quicker than runs.

Runs have their own calls and windows, or they would keep out the bundles whose absence they stand in for.

A first version let a follower ask for more than its 16 calls. The rest were dropped, and tried again together 400 ms later, so the last thousand runs came at 40 a second. It now counts its calls for bundles and runs.

## Measured

Real processes, 400,000 accounts that have each paid an order, and relays that add a round trip of 100 ms. All shared four cores of a busy machine.

| | 0.4.0 | Now |
|---|---|---|
| A new follower is ready | 28 s, by the bodies. The snapshot never came | 4.4, 4.5 and 4.7 s, and 5.6 and 7.0 s beside another test |
| The same from an upstream of the other release | 29 s, by the bodies | 14 s, by the bodies |
| A needed validator that was away for a minute | 31 s with no delay, as first found | 7.1 and 8.0 s, and 5.0 s with no delay |
| A new follower, where three accounts have 1.15 million scattered numbers | 54 s, by the bodies | 5.8 and 6.4 s |

The follower has the state after 3.4 to 4.1 s. Its 50 MB take 2 s at the pace of 200 Mbit/s. Larger states were not measured.
With 2,000 such accounts and upstreams that prune, a follower of either release took the snapshot from the other in 25 s.

In one more run, the validator that was frozen was found dead, with nothing in its log or the kernel's. It seems to have been ended by a signal, and that did not recur.

## What is left

Pages still spell an account's settings in 71 bytes, of which 32 are the hash of numbers that follow anyway. A returning validator could do with a tenth of that, at the price of a second form of chunk.
The numbers are not saved with a download's pages, so a restart fetches them again.
