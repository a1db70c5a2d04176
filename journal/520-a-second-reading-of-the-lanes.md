# 520. A second reading of the lanes

2027-01-10.

An engineer who had not written them read the lanes, the pool's releases, the complaints and the making of blocks from batches.
Five faults were found by reading, and each was then shown by a test in `crates/lanes`. A collapse with nobody lying was found in the simulator.

## A collapse after a stall

Seven simulated validators on `world` are split three to four from 6 s to 20 s. Traffic is `scattered`, so a wallet's nonces enter at different nodes. Each figure is one run of seed 1.

| Slot | Load | Wallets | Paid, 25 to 40 s after the load ended | Release 0.3.0 |
|---|---|---|---|---|
| 1 MB | 1,500 a second | 60 | **21,208 of 60,000**, in blocks of about 31 | All, within 15.6 s |
| 1 MB | 1,500 | 2,000 | **45,745**, and `NotLost` breaks | |
| 8 MB | 6,000 | 2,000 | **131,314 of 180,000**, and `NotLost` breaks | All, within 16.2 s |
| 1 MB | 1,500, with no stall, or with each wallet at one node | 60 | All | |
| 32 MB | 1,500 | 60 or 2,000 | All | |
| 32 MB | 10,000 | 2,000 | All | |

The loads that fail are under half of what the slots hold. Slots of 32 MB were not tried nearer to their own limit.

A closed loop of seven pools and lanes, with a block every 200 ms and no consensus, shows the first row in seconds. After the stall the nodes release at different paces, so one node's nonces expire behind another's.
The lanes turn strict. Wallets that are not paid lose their credit, so all their transfers become doubtful. The sixteenth that those keep is spent on far nonces, which expire and keep the lanes strict. Only each wallet's very next nonce gets through.

| Tried in that loop | Paid of 60,000 | Level again after |
|---|---|---|
| Nothing | 30,491 | Not in 60 s |
| Doubtful transfers go nearest first. This was my first guess | 31,621 | Not in 60 s |
| (a) What cannot run goes again only within its credit, or 16 nonces | All | 56 s |
| Nonces within 32 of the account's count as next in line | 56,698 | Not in 60 s |
| (b) Doubtful transfers keep half of a lane | 30,193 | Not in 60 s |
| (b), and (c) a parcel with no room becomes doubtful, and is not dropped | 49,959 | Not in 60 s |
| (a), (b) and (c) | All, also with 10, 300 or 2,000 wallets | 28 s |
| Lanes are never strict | All | 32 s |

The last two give up most of the defence against junk, and were not taken. Instead a node's room now goes by what it was paid over a minute ([entry 405](405-lean-lanes-among-1200.md)), and doubtful nonces go nearest first, and far ones only once.
With both, the loop pays all with 10, 60 or 300 wallets, and is level again after 24 to 35 s. That is still slow, and the longer memory makes B1498's free credit worth more. This is more of [B1401](B1401-lanes-full-of-later-nonces.md).
A better design may be for packers to hold back a nonce whose predecessor is in no lane, and to call only the rest waste.

## Mended

These three fixes were tested only in `crates/lanes`. The simulator has no behaviour for the first two attacks.

**B1495. One packer could silence every complaint.** It gives the leader a good batch, and the voters a version that names an account which nobody has. That can never be checked, but counted as awaiting the voter's own checks, which is an excuse.
So, by reading, no body was pushed and each was fetched after 0.8 s. A validator that is level now reports such a batch as gone, and holds it after all if the account comes. The test sees that report, and not the complaint.

**B1496. A liar could take an honest node's room.** A packer counts outcomes by id. A liar signed each packed transfer with a key of its own, and sent that to the same packer.
The honest copy then counted as waste, and the payment as the liar's. In a strict lane the honest node had none of ten transfers taken, and the liar all ten. Now the copy that the state refuses is the waste.

**B1497. A flight that was never seen.** The pool can hand a transfer over again while its first parcel is still awaited, as when checks lag after a stall. Only the later flight learnt of the batch.
The earlier one blamed an honest packer and went again, seven times in ten seconds, until the transfer was spent. It now leaves those transfers to the later one.

## Open

**B1498. Copies are free.** One lying validator, which need not pack, reads each lane and sends its transfers to the other packers as `is_again`. They are spread and checked again, and count as paid for the liar, which so earns room for junk too.
By reading, it can keep every honest lane at its quota. A packer should credit only what no other lane had, and give each node a small allowance of such copies.

**B1499. Orders pass a strict lane without limit.** "Next in line" judges each parcel alone against the final balance, and orders have no rivals. So a node with no room had 100 of 100 orders packed, of which at most one could run.
The exemption needs an allowance for each node. It was added to end a collapse, so that must be measured with the runs above.

By reading only:

- Only the best transfer in the pool's queue is asked whether others wait for it, and only if it has gone before. So an awaited nonce can wait behind another wallet's, while a strict lane returns no tickets.
- A packer that keeps only the part of a parcel that is next in line answers that all is packed. Its node then blames it.
- A stranger's signing counts as a rival in a lane. It keeps the true transfer from being next in line, and with a higher fee keeps a cancellation from being dated back.

## What held

No way was found to a vote for an unchecked signature. `Draft::knowing` skips only a claim whose key, message and signature all equal a checked one. A spent batch is held empty, so it can only make another body.
No panic on a peer's input was found, and no memory without a bound, apart from B1497's flights.

`explore` ran before the fixes, on 150 seeds from 8,820,000 with `--lanes` and 100 from 8,821,000 with `--seats`. One broke a promise.
In seed 8,820,139 a validator that had lost power refused a transfer "for want of a setting that it had", at the instant when it resumed, 4 s after its start. Its trace shows that it started from its last reported block.
Without that power loss the promise holds. The node was right. The transfer's spending key had been replaced in that very block, which was final and on its disk. The checker took the block before for the node's tip, since the record has no report of the later one by then. [The checker is mended](530-tests-that-failed-by-chance.md).
