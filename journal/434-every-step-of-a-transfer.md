# 434. The simulator charges for every step of a transfer, and still misses the collapse

**The problem.** Among 1,200 on shared hosts, 71f73975 [pays 12,800 a second when offered 20,000](400-where-the-time-goes.md). The simulator paid all of it. It charged nothing for admitting, forwarding, renewing or settling a transfer,
and had two workers where a node has three lanes of them. We guessed that this was why.

**The guess was wrong.** With those costs the simulator pays the same. Slow hosts move it part of the way, and it does not yet predict the collapse.

## The change

With `"hosts": "shared"`, checks of transfers have a worker of their own, and the core thread pays these costs, times the 2.5 of a shared core.

| For each transfer | µs | From where |
|---|---|---|
| Admitted | 6.0 | A drill of one validator at 40,000 a second, on a busy machine |
| Settled, if it is the node's own client's | 2.4 | The same drill |
| Settled, any other | 0.15 | The growth of the step that ends a job, from 3,000 to 10,000 a second among 1,200 |
| Forwarded, to each leader | 0.5 | An estimate |
| Renewed, once in each round for all that wait | 1.0 | An estimate |

The default hosts keep their costs and their two workers, since the tests' pinned seeds rest on them. `tessel-lab fingerprint` gives the same hashes for seeds 0 to 19 as before.

## The result

These are 1,200 validators on `world`, offered 10,000 a second for 3 s and then 20,000 for 12 s. Each simulation was made once, with seed 1, and took 10 to 14 minutes and 6 to 9 GB.

| In the last 8 s | Paid a second | The wait's p50, ms | Between cuts, p50 / p99 |
|---|---|---|---|
| Before | 20,300 | 795 | 322 / 406 |
| With the costs and the lanes | 19,800 | 801 | 320 / 431 |
| And every tenth host `slow`, by a factor of 3 | 17,300 | 2,226 | 331 / 2,348 |
| **Real hosts,** over their 16 s at that rate | **12,800** | **5,172** | |

With slow hosts, the chain kept up until the burst at 10 s. Then a round was lost, and the next two blocks were full and took about 800 ms each. That is how the real collapse looks, but the run ended there, and a longer one needed more memory than it could have.
So it is not known whether the simulated chain would have recovered.

## What stands in the way

These are fits over the blocks, by when a quorum reached each stage. Each is ms, and µs more for each transfer in the block.

| | Real, up to 10,000 | Real, from 20,000 | Simulated, before the change |
|---|---|---|---|
| From the parent's certificate to the cut | 2 + 0.9 | **112** - 0.5 | -3 + 0.9 |
| To the signed header | 11 + 4.4 | 26 + **7.7** | 4 + 2.4 |
| Until it is seen | 85 + 1.8 | 101 + 4.8 | 63 + 4.0 |
| Until the block is valid | 14 + 9.0 | 6 + **19.0** | 46 + 9.8 |
| Until it is justified | 119 + 2.7 | 104 + 1.8 | 99 - 0.7 |

The simulator is near the healthy hosts: 16 µs a transfer in all, beside their 19. But real hosts under overload take 33, and their leaders begin 110 ms late. **On a shared host a cost grows with the load,** most likely since five validators want the same four cores at the same moment.
The simulator has a fixed factor for that. It would need a host's cores as one resource that all its validators' threads queue for. Raising the factor until the rate came out at 12,000 would have spoiled the fit at lower rates, and predicted nothing.

Until then, judge capacity on shared hosts by drills, and give a simulation of them its slow tenth.
