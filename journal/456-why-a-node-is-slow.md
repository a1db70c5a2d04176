# 456. A node says why it is slow

**Problem.** With syncs of 150 ms, 10 of 60 certificates held a validator's vote. Its status said `counted`, and exited 0. A link of 300 ms looked just the same.
Certificates cannot tell the two apart, since each holds only the quickest quorum. So the node measures each cause directly, and a long round trip is none.

## What is measured, and what was passed over

| Reading | Taken | Passed over, and why |
|---|---|---|
| Syncs and writes | Around the real calls | A probe file adds syncs, and may not be where the record is |
| The delay of a vote | From reading a header until the first vote for it has left | The margin to the certificate: a thread that waits for a sync reads the certificate late too, and the margin looks like zero |
| Waiting for a core | The voting thread's `schedstat` | The load average, and pressure of the whole process, count threads that are meant to wait |
| Stolen and throttled time | `/proc/stat` for the cores that it may use, and `cpu.stat` of its control group and those above | |
| Round trips and losses | A token to each of six peers every 2 s, on the directory's thread | Attendance's pings pass both nodes' voting threads, so a slow disk would look like a slow link |
| The clock | The peer's clock in the token's answer, less all that the round trip could explain | The age of blocks mixes the clock with slow leaders, and a beat can be 4 s |
| Congestion | The mean difference between successive round trips | The median less the minimum calls a change of route congestion for a minute |

One peer's answers cannot tell whose link is bad. Losses and jitter are therefore those of the better half of the panel, and the clock is compared with its median.
Tokens since a peer's last answer are no losses yet, and a peer's restart wipes its record. Otherwise a rolling restart of the others would show as loss.
A release that does not know the token ignores it, and is replaced on the panel after 20 s. So the wire's version is unchanged.

A cause is named when its reading passes a fixed limit. The limits are a judgement, and were not tuned: each is several times what a sound machine shows.
The worst is the one furthest over its limit, leaving out those that follow from another. A quota, for one, also makes a thread wait for a core.

## Planted causes

Four validators ran as processes in a network namespace, on an idle chain with default settings. All of one validator's datagrams passed a relay that could delay or drop them.
These are single runs of 70 s with a development build. All but the second ran at once, on two cores.

| Planted at that validator | Named | After | Its reading | In 64 certificates |
|---|---|---|---|---|
| 150 ms more for each sync | `sync` | 6 s | 151 ms | 26 |
| Six busy loops on its core, and a lower priority | `crowded` | 4 s | Waits for 78% of the time | 12 |
| Its clock 2 s behind | `clock` | 14 s | -2,000 ms | 29 |
| A tenth lost each way | `loss` | 20 s | 15% of round trips, for a true 19% | 39 |
| An uplink of 1 Mbit/s, 60% used by bursts of other traffic | `congestion` | 16 s | Jitter of 205 ms | 40 |
| 150 to 160 ms each way | Nothing | | Round trip of 314 ms | 23 |
| Nothing | Nothing | | | 34 |

Times count from `/ready`. None of the 21 other validators named a cause at the end. One had logged one on the way, while 24 nodes shared the two cores, and its log was not kept.
The crowded node's syncs also read 56 ms, since it waited for a core after each. The ranking chose rightly there.
Stolen and throttled time were not planted. Only the reading of the kernel's files is tested, on made-up ones.

**Wrong at first.** A vote's delay was timed when its events were published. One step of the replica can hold both the header and the vote, so syncs of 151 ms showed as votes of 100 ms. It now counts from the step's start.
And `tessel status` was to exit 3 below a third of the certificates, which the slow disk did not reach. It is now half. It does not exit 3 for a cause alone, so that scripts which wait for 0 still work on a busy machine.

**The alerts.** In one run of `cargo xtask monitoring`, each of the four new ones fired on its altered metrics, and the new panels had data. The test failed all the same, and must be run again on a free machine.
Its 25 nodes shared two cores, so `SlowProcessor` also fired at seven of them. The muted chain's alerts were not the expected ones, for no known reason, and nothing in the test sets off `WaitsForWitnesses`, as at 71f73975.

## Cost

Seven idle validators, two chains of each build at once, for a minute. In milliseconds of processor time for each validator in each second:

| Threads | Before | After |
|---|---|---|
| The voting thread | 16.6, 17.1 | 16.9, 17.0 |
| The directory, sending and receiving | 2.8, 3.1 | 4.4, 4.5 |
| The API, which reads the kernel's files | 2.8, 2.9 | 3.0, 3.1 |
| All | 23.7, 24.6 | 25.7, 26.0 |

That is under 0.2% of one core. The panel has six peers on a chain of any size, so a validator sends about six more small datagrams a second. Nothing is done for each transfer.

**What it misses.** A queue that is always full has no jitter, and shows only by its losses. Peers that are half of a panel can hide a fault, and four of six can invent one. Large datagrams that are lost while small ones pass do not show here.

## A rolling reboot that waits for `/ready` (B1345)

`/ready` passed as soon as a validator served clients, before it was sure of its disk. With one of four dead, the second reboot then left too few witnesses, and the chain waited for its operators ([B850](B850-a-wait-for-witnesses.md)).

A validator is now ready only once it votes and is sure. A second route for orchestrators would have left the usual one unsafe. The cost is that a balancer sends it no clients for about nine more rounds.
Under load and with one of four dead, six reboots in a row were each ready after 5.6 to 7.8 s, and the chain went on.
