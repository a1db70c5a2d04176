# 407. Terms, and a region that is lost at the peak, among 1,200

2027-01-10.

## The question

[406](406-slow-leaders-decline.md) left three faults: a lost round at the peak was never made up, clients on starved hosts set the p99, and a lying third brought the chain down to a third of its load.
Do the mends hold when a region dies at 30,000 a second? And do [terms](565-terms-as-built.md) beat a leader in each round on hosts where every honest vote includes the slowest machine's? Both depend on 240 real hosts.

## The hosts

These were slower than 406's: the skeleton's p50 / p99 at 30,000 a second was 913 / 1,232 ms for 758 / 1,055, and a signature took it 5.2 µs for 3.4. A tenth of them lost over 26 to 44% of their time.
Clients ran on 16 further hosts, so they no longer starved beside their nodes. Each figure is from one drill, at an MTU of 1,500. The builds had the first version of terms, and a trial mend of B1565 that is not in the product.

## At the peak, the chain collapsed

| 30,000 a second offered | Paid a second | p50, ms | Copies sent of each transfer |
|---|---|---|---|
| Real clients ([table](runs/reports/78-overload-and-a-region.md)) | 13,900, and 5,500 to 9,200 once Frankfurt had died | 27,600 | 10 |
| The same, with lanes that [judge wallets](550-judging-wallets-and-not-nodes.md) ([table](runs/reports/79-overload-by-wallets.md)) | 16,100 | 19,200 | 4.7 |
| Clients that call no second node ([table](runs/reports/80-overload-with-no-second-node.md)) | 21,900. It paid all 30,000 for the first 20 s | 1,744 | None |

The first row's phase lasted 29 s and the others' 26. All three broke `NotLost` and `Recovery`, and no promise of safety. **So a region's loss at the peak is not shown, and an overload does lower what is paid** (B1541).

- **With real clients the collapse began at once,** before any round was lost. The usual wait on these hosts is about the clients' patience, so they sent copies and changed nodes.
- **Without them it began after 20 s.** Blocks became valid later and later, two rounds were lost, and it never recovered. What slowed the hosts then is not known.
- **The median host was still idle for a fifth to a quarter of the time.** The skeleton needs 266 ms a second of a validator's 800, and Tessel 350 to 365, before tunnels and stolen time.
  So the chain throttles itself. A validator whose checks are 0.2 s behind takes the lanes for crowded, and as a packer keeps to a sixteenth. Five validators that execute one block together may be enough for that. This is a guess.

## A stall on one machine

The simulator had not shown the collapse. Real processes do, in a minute: 25 validators on `world`, on 12 cores of a busy machine, at 18,000 a second. Ten are paused from 12 to 14 s.
These are the transfers that were due from 19 s on, with a figure for each run.

| | Paid, % | p99, s |
|---|---|---|
| Clients that call no second node | 100 | 1.4 |
| Real clients | **34** | Never |
| No lane is ever strict | 100 | 9.4 |
| The same, and a pool never waits for the nonce before | 100 | 10.6 |
| A client never leaves a home that has taken its transfer | 100, 100 | 5.8, 2.1 |
| It stays for up to 7 s while the home holds later transfers (0d56039b) | 96, 49 | Never, never |
| **Lanes judge wallets** | 100, 100 | 5.8, 2.1 |

In the collapse rounds were quick and the checkers half idle, so it was no overload. Clients that change nodes scatter their nonces, and the defence against junk then shut honest nodes out, for the third time.
**So lanes now judge wallets,** though the simulator finds that worse on processors that are 30 times too slow. A client that never leaves would be a lying node's for good. I expected staying for a while to do as well, and it did not.

## Terms

| Version 10 of the rules, at 10,000 a second | p50 / p99, ms | Target for the p99 |
|---|---|---|
| All is well ([table](runs/reports/82-terms-lose-a-region.md)) | 825 / 1,048 | |
| Frankfurt dies | 1,179 / 1,718 | 3,000 |
| It is down | 1,147 / 1,424 | 2,000 |
| It returns | 961 / 1,601 | 2,000 |
| `sabotage` by 399 ([table](runs/reports/81-sabotage-with-terms.md)) | Pays 2,500 to 3,300 a second, and nothing was final for 23 s | 6,000 |

With a leader in each round, the same hosts gave 906 to 969 / 1,297 to 1,950 in the other drills' first ten seconds at that rate.
The region's drill kept every promise, but it saw one incumbent, which was quick and not in Frankfurt. Half of the returners voted within 6.8 s, and the last after 34, against a target of 10.

**Terms did not save the chain from the saboteurs.** With every honest vote needed, a block was justified 1.2 s after its cut and final after 2.8, which with the wait for the cut is over the patience. No term lasted more than seven blocks.
The gap may have been B1590 or B1591, which were [found](570-attacks-on-terms-as-built.md) and mended afterwards. So a new chain keeps a leader in each round, and on these hosts neither design carries 10,000 a second against a third.

## On one machine, in turn with 71f73975

Three runs each of 71f73975 and 5e4fcb55, on an idle machine of 32 cores, with slots of 40 MB. Waits are p99s in ms.

| | 71f73975 | Lanes | Target |
|---|---|---|---|
| 16 validators, 3,000 a second for 14 s | 801, 829, 807 | 798, 800, 790 | No worse |
| 30,000 for 22 s | 2,204, 1,368, 1,405 | 884, 846, 841 | 900 |
| 7 validators, 100,000 for 20 s | Under 43% had receipts | 1,069, 963, 916 | 1,500, for a minute |

## What stands in the way

1. **An overload feeds itself.** Mend that first, on one machine, with the drill above at 24,000 a second. There the processors are full, and the chain collapses before the stall. Clients need a way to tell a slow chain from a lying node.
2. **Processor time,** which is a third to two thirds over the skeleton's. It decides on which hosts the peak is an overload.
3. **Under attack, the slowest honest host sets the pace,** and deadlines that suit the others then lose honest rounds. An incumbent's patience must follow what the chain achieves.
