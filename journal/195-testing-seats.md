# 195. Testing seats

2027-01-08.

**The question.** Do the promises hold while validators join, leave, change keys and are ejected ([190](190-deposits-as-transfers.md) to [192](192-retired-keys.md))? The lab and the black box were extended by someone who had not written those rules.

## What was decided

| Question | Answer | Why not otherwise |
|---|---|---|
| What does a number in the lab mean? | A node, with one key for life. The chain knows it by the name `validator-N`, and `Seating` turns seats into nodes at the links | Making seats equal to nodes would have needed no translation. But joiners sit in any order, and a number is given out again after 31 epochs, which is just where a mix-up would show |
| How does `rotate` keep a scenario's number? | Reading the scenario adds a node, and rewrites the later faults to name it | Swapping the key of one node would skip the time in which both run |
| What is an owner? | One function from the final state to the next order, for the simulator and for drills | A script of steps would need its own retries under every fault |
| Does the checker keep a registry? | No. It takes the terms from the handovers, and asks of each change whether the scenario gave a reason for it | The nodes' registry would share their mistakes. A second one would be 400 lines that agree with the first by being read from it |
| Does `epoch_slots` alone bring seats? | Yes, as on a new chain | The older tests of epochs now say `"rules": 5`, and so keep their scenarios |

## What was found

| Fault | Found by | Now |
|---|---|---|
| Culprits who fork the chain in a long partition, and then leave, made that epoch retired on both sides. Nobody kept the evidence, against promise 2 | Reading the rules, and then a story | Mended in [192](192-retired-keys.md) |
| A node that had left its seat could spin, on a deadline of the timetable that it no longer kept up | Seed 12, and two stories | Mended |
| Followers of each other passed rival orders around without end | `explore` taking 5 GB | [B400](B400-rival-orders-among-followers.md) |
| A block of a rival branch stayed marked as kept, if its round lay between a closing block's and that of the block that made it final | Seed 1026, by an invariant. It could not have been voted on | Mended |
| `Validator.tla` carried hubs and deputies over to another set, and the code does not | Reading both for [196](196-replay-across-handovers.md) | The spec is mended |

Four alarms were the lab's own. A drill's partitions did not cut the calls to upstreams, so twins learned of each other and made no fork. Its clients shared one verifier, which refused the second branch's receipts.
Transfers seemed lost at leavers, because the simulator's followers had never had clients, and did not forward. And the black box's first owners were wallets that its crowd also opened.

## Runs

All were development builds, on a machine with about three runnable threads for each core.

| What | Result |
|---|---|
| `explore --seats`, seeds 1000 to 1059 | Five failed. One is in the table, three had a block that some validators did not take in time, and in one, colluders held a message up for 0.6 s. Those four pass since the next changes, which let no newcomer lead an epoch's first rounds. Only one of them was traced, to a deputy's block just after a handover |
| The same with each of `--blackouts`, `--images` and `--changes`, 20 seeds | All hold |
| Fresh seeds afterwards: 2000 to 2199 | All hold |
| Seeds 3000 to 3599 | 598 hold. 3202 and 3219 miss the 1 s of `valid_within_ms`, and break no promise of safety. In 3219 a newcomer hears of the handover about 150 ms after the epoch's first block left, and executes that after 1.2 s. 3202 has a bare quorum after restarts, and was not traced. Both hold at ae0ab061, though no fix is known, so the cause may remain |
| 120 stories with one of ten faults within a second of the handover that seats a newcomer, 40% of them with one validator down | 119 hold. In the other the newcomer was needed, and had lost its record, which promise 5 does not cover |
| 300 simulated validators on `world` at 30 transfers a second, with three rotations at each of three handovers. One seed | p99 870 ms and longest wait 1,307 ms, against 804 and 1,084 with no epochs |
| Eight real validators as two hosts on `world`, at 200 a second, with two rotations and a join | All 8,800 paid, with p99 884 ms and at most 1,145 |
| The stories `every_founder_replaced` and `keys_gone_wrong` | Every check holds, over 6,867 and 2,202 transfers. They leave out the check of the whole ledger, since the command line signs transfers too. The lab's drills check that |

**Not tried.** The bridge in the same run as a change of seats. An adversary that aims at the registry: `mutate` makes up no orders, and without a seat an attacker only follows. A change of fees in the lab, whose rows pay a fixed fee.

## Among 1,200 real processes

[`full-seats`](../scenarios/full-scale/full-seats) ran once, at f29c02b9, on several hosts with the `world` network and 3,000 transfers a second. Many hosts were strained. Every promise held, no slot was missed, and all 336,000 were paid: p50 826 ms, p99 1,755 ms.

These are the waits, in ms, of transfers due within 2 s either side of each handover, from `outcomes.csv`.

| Handover at | Keys changed | p50 | p99 | Longest |
|---|---|---|---|---|
| 0.6 s | 0 | 1,142 | 1,706 | 2,245 |
| 20.8 s | 12 | 1,002 | 2,028 | 2,370 |
| 40.5 s | 12 | 983 | 2,786 | 2,787 |
| 60.6 s | 12 | 827 | 1,902 | 4,439 |
| 81.8 s | 12 | 875 | 1,737 | 2,327 |
| 100.6 s | 0 | 821 | 1,208 | 6,955 |
| All other times | | 813 | 1,464 | 7,700 |

So p99 is 0.3 to 1.3 s higher around a change of seats. The longest waits came elsewhere, and were not traced.
