# 200. A bridge across handovers

2027-01-08.

**The problem.** The contract knew one set of validators, so the first handover ended its minting ([B240](B240-what-cannot-follow-a-handover.md)). That was why new chains had no epochs.

It now takes a closing block as any other, and then its terms. Newcomers are enrolled as the founders are, in as many transactions as they need. Every epoch's keys are kept, so a deposit that nobody carried can be paid years later.

## Where the keys live

A certificate reads up to 400 absentees' keys, within 1.5 million gas for a whole block. A day's handover brings up to twelve newcomers. The first three rows are calculated, and the last is measured.

| Option | Twelve newcomers | The worst certificate |
|---|---|---|
| Pages of 64 keys as before, copied when one changes | 23 million | 971,000 |
| One new page for each handover, and an index by number | 4 million | Grows to 1.8 million, as keys spread over 400 pages |
| Keys in calldata, against a root | 2.5 million | Over 1.6 million |
| **Pages of 16, copied when one changes** | 8.3 million | 940,000, at any age of the chain |

An epoch's bitmap, sum and list of pages are one more account's code, which epochs with no change share. Reading that is why a block that all signed went from 322,000 to 376,000.

| Among 1,200, with the worst bitmap | Accept | Hand over | Enroll |
|---|---|---|---|
| Nobody changes | 943,000 | 164,000 | |
| Twelve leave | 917,000 | 815,000 | |
| Twelve leave, and twelve join in twelve pages | 908,000 | 912,000 | 8,285,000 |

The code is within 2 kB of the EVM's limit on size, and a payment within 300 gas of its 100,000.

## The watchers do not sign handovers

The plan was that they would. But they already sign each block that pays, so a false handover mints nothing. All that it can do is stop the bridge, which the same quorum can do with `freeze`.
Their signature would have doubled the delay of deposits after each handover. A delay of the contract's own would be worse: a chain whose epochs are shorter than that would leave the bridge behind for ever.

A false handover that replaces everyone would retire its own signers, and so shut out the proof against it. So departures count only after the delay.
If nobody objects in that time, the contract is astray and not frozen, and no deposit could be refunded. The watchers can therefore `close` it, which gives them no power that silence did not.

## Retired keys

| Option | Why not |
|---|---|
| Refuse certificates that are 30 epochs old | An epoch can be a slot or a year. And an old deposit could never be paid |
| Take a fork only in the latest epoch | One that comes out just after a handover would not freeze it |
| **The nodes' own rule, by how many of the epoch's keys have left** | Chosen. Counting them takes 1.5 million gas, and only when a fork is shown |

Retired keys can still have a block accepted, so three ways to hold up a true one are closed. Their heights are bounded by their epoch's. A second block at a height replaces the first. And a block's delay never starts again.

**What is weaker.** Watchers that lie, with a quorum of keys from any epoch since the deployment, can mint. Old keys are cheaper than live ones. `Terms::blocks` would close that, but no rules fill it.
A contract that nobody tells of handovers still believes its last epoch. So `deploy` starts in the present one, and the founders mean nothing to it.

**A near miss.** A long proof comes in parts, and each part's first header was accepted as a block. A closing block's descendants are trailing, and are refused as blocks.
One handover that was final only through 25 descendants would have stopped the bridge for good. `anchor` takes those parts.

**A fault that only real nodes showed.** `epochs.test.ts` rotates all four founders, and has their keys sign a fork. The contract refused it, but the nodes kept and served it, and the SDK called that a false answer.
So every watcher took its node for blind, and retired keys had stopped all mints. Such evidence now counts as none.

The contract does not read names, network keys or `heard`, nor check the parameters' ranges. None bears on who signed. It judges the other 23 of the 29 pinned receipts as marked.
