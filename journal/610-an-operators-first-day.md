# 610. What of the operator's tools has been shown, and what a first day finds

**Problem.** The remote signer, the causes of slowness, the mended deployments and wages were each tried by their authors, on builds from before most of lanes. The slow suite's thousand failovers had not been run, the causes were planted only on an idle chain, and the signer's unit had never been started.
All was run again by someone who wrote none of it. *Before* is edef8cbb. *After* is that with the four mends below, and without the changes to the API and to lanes that came at the same time. Both are release builds.

## What was asked, and what is shown

| Asked | Said before, and where | Now |
|---|---|---|
| A signer that checks S5, over TLS, with a standby that takes over by itself | Built: [463](463-building-the-remote-signer.md) at bc8c8abd, [466](466-a-failover-in-under-a-second.md) at 439b3405 | **Shown** |
| Promise 4 holds whatever the nodes do, with no clock, and is in the spec | Models and hostile callers: [464](464-taking-over-at-once.md), [465](465-a-signer-that-trusts-no-node.md) | **With one exception,** an old image of the signer's disk beside a hostile node. The hostile callers passed again. The models were not run again, and the simulator has no remote signer |
| A vote takes one more round trip | 0.05 to 0.8 ms more, and a pairing in each round: 463 | Not measured again |
| A thousand failovers, judged by signatures | 1,024 at 495 a second, in a test build: 466 | **Shown,** twice |
| A failover takes under 2 s | Missed in 15 of 256 for a needed seat: 466, [563](563-slow-failovers.md) | **Missed** in 31 of 1,008 before, and 22 after |
| A planned one misses at most one round | Missed in 11 of 128: 466 | **Missed** in 12 of 126 before, and 13 after |
| The package has the unit, and the manual shows the move | The move, with no systemd: [560](560-a-strangers-trial-of-orders.md) | **Shown** under systemd. Two steps failed as written |
| Five planted causes are named, and none at a distant node | On an idle chain: [456](456-why-a-node-is-slow.md) at 7443c45b | **Shown** under load. Throttling has still not been planted |
| The page, the metrics and the alerts name the cause | 456, whose one run of `cargo xtask monitoring` failed | Status and metrics **shown.** The page and the alerts were not tried |
| A rolling reboot that waits for `/ready` is safe | Six reboots: 456 | Not run again |
| Ordinary deployments work | [455](455-names-upstreams-and-stopping.md) at bc13e08b, [488](488-datagrams-for-tunnels.md) | **Shown:** all seven scripts pass unchanged, before and after |
| Validators are paid equally, and the status and statements show it | [420](420-orders-settings-and-pay.md), [421](421-building-settings.md) at 53a5a3e6 | **Shown:** a fee of 8,000 paid one of four owners 1,000, and its statement added up. The tests of a distant and a dead validator passed. The two checkers were not run again |
| No leader can cut another out, and junk never pays | By argument in 420, and in the simulator beside a saboteur | **Only argued.** No adversary leaves answers out of the roll call. By reading, an incumbent under version 10 could, if epochs are so short that one term covers the call |

## 1,008 failovers, twice

The drill of 466 ran on three chains side by side, on three cores, each with 336 faults at 1,000 transfers a second. The hypervisor took up to 30% of those cores at times. A compiler ran beside the first run at a low priority, and the deployments' scripts beside the start of the second.

**All 19,670 signatures before and 19,351 after were verified, and none conflict.** The runs crossed 81 and 77 handovers.

| | Faults | Median | 90% | Most | Over 2 s |
|---|---|---|---|---|---|
| The chain can spare the seat, before | 756 | 0.60 s | 1.14 s | 3.4 s | 6 |
| The same, after | 756 | 0.56 | 1.09 | 2.8 | 2 |
| It needs the seat, before | 252 | 0.89 | 1.99 | 4.4 | 25 |
| The same, after | 252 | 0.79 | 1.98 | 3.0 | 20 |

These are one run each, on a shared machine, so the differences show no gain. Most of the slow ones lie near 2 s, which is the time that B1564 costs. They were not traced.

| After | Spared: median | 90% | Most | Needed: median | 90% | Most |
|---|---|---|---|---|---|---|
| The node is killed | 0.23 s | 0.41 s | 0.88 s | 0.53 s | 1.98 s | 2.14 s |
| It is frozen | 0.56 | 0.92 | 1.88 | 0.78 | 2.00 | 2.21 |
| Its calls to the signer are lost | 0.58 | 0.84 | 1.38 | 0.69 | 1.94 | 2.30 |
| The signer's replies are lost | 0.58 | 0.84 | 1.39 | 0.59 | 1.35 | 2.32 |
| Its datagrams are lost | 1.12 | 1.28 | 1.91 | 1.05 | 1.82 | 3.05 |
| Its peers' datagrams are lost | 0.91 | 1.14 | 2.79 | 0.86 | 2.02 | 2.21 |
| It is stopped by SIGTERM | 0.23 | 0.43 | 1.05 | 0.56 | 1.92 | 2.36 |
| The signer is killed and started | 0.36 | 0.52 | 1.20 | 0.46 | 1.84 | 1.97 |

Not measured: delays between validators, a large set, or the 3,000 a second of the slow suite.

A fourth chain of the first run was given up after 18 faults, and its signatures were not judged. Its frozen node died of a SIGHUP at the moment when the shell that had started the drill ended. That shell is the likely sender. A new chain, in a session of its own, took its place.

## B1565: a node fetches at once what its seat packed earlier

| Option | Why, or why not |
|---|---|
| An outline inherits the patience of the last (563) | It still loses a round, and fetches more bodies in any stall |
| No patience for any missing batch of one's own | The first draft. A body is sought only a hop and 0.4 s after its header, so the round could still be lost. And a busy packer may read an outline before its own lane's report, and would fetch whole bodies in an overload |
| **Fetch at once if the batch is one's own, and not of the run that last packed here** | Taken |

Among four whole replicas on links of 20 ms, such a block is now executed 40 ms after its header, in eight cases of eight. Before, four took 840 ms and four were lost.
A lying leader can now make one validator fetch a body 0.8 s sooner than it could. A needed voter that cannot get *another's* batch is left to C4. The lab's scenarios were not run with this change.

**B1564 stays open.** Its mend changes L14, and so needs the spec and the simulator.

## Planted causes, under load

Four validators took 1,000 transfers a second for 55 s, and all were paid in each run. The fourth had a core to itself, and all its datagrams passed a relay. These are single runs, after the mends.

| Planted | Named | After | Reading | `status` exits |
|---|---|---|---|---|
| 150 ms more for each sync | `sync`, after `store` for 6 s | 7 s | 150 ms | 3 |
| Six busy loops on its core | `crowded` | 7 s | Waits for 93% of the time | 3 |
| Its clock 2 s behind | `clock` | 19 s | 1,999 ms | 0 |
| A tenth lost each way | `loss` | 19 s | 8% of round trips, for a true 19% | 0 |
| An uplink of 4 Mbit/s, 60% used by bursts | `congestion` | 19 s | Jitter of 139 ms | 3 |
| 150 to 160 ms each way | Nothing, at any time | | Round trip of 313 ms | 0 |

The other three named nothing, except `stolen` for 30 s of the second run, on a machine that does lose such time. The reading of losses is low, since it is that of the better two of three peers over 25 soundings.

## A first day, from the manual

Three fresh Debians ran under systemd-nspawn, each with its own address and the package of edef8cbb, beside three validators as plain processes. The chain was nearly idle, with epochs of 40 s.
These worked: founding, claiming a seat, wages, moving to the signer, a standby, upgrading the package at the signer and at a node, rebooting the signer, shutting a node out, a password for the signer's key, rotating to a key behind a signer, an archive, a checkpoint, a change of parameters, joining, the runbook's move, and a lost disk.
Stalls, forks, the proxy, the container image and Prometheus were not tried.

| Found | Mend |
|---|---|
| **B1750.** "Approve changes at both" was refused at the standby, so a failover withdrew the seat's approval | A standby may approve |
| **B1751.** After its signer had rebooted, a node blamed its network, since it counted soundings that it had never sent | Each session forgets them |
| **B1752,** by reading. Only a local record's syncs were timed, so a slow or distant signer was no cause | Each errand counts as a sync, and the advice names the signer |
| The move left the node's unit disabled, and `history.json` on two machines | The manual says so |
| The standby's `init` could not read its key, which the manual did not give to `tessel` | The same |

Each of the four bugs has a test that was seen to fail without its mend. One older test [failed one time in five](changed-tests/the-remote-signer.md#a-test-of-takeovers-that-failed-one-time-in-five).
Left as they are: a node that stops in good order is logged at the signer as a warning about TLS, and a node whose signer is down calls itself a standby.
