# 408. An overload that feeds itself

2027-01-10.

## The question

On [slower hosts](407-terms-and-a-lost-region-among-1200.md) the chain paid half of 30,000 a second while a fifth of its processors were idle. Which of the lanes' brakes holds it there?
One machine could not say. At 34,000 a second among 25, the lab's own clients starve first, and no validator is slower than another.

So 216 validators ran on 36 hosts of four cores, with clients on four more, for 104 core-hours. The hosts had no AVX-512, and could check about 19,000 transfers a second.
Each drill offered 30,000 a second from 6 s on, and paused a third of the validators from 16 to 18 s. Counters in every validator gave the figures, which are means from 8 to 32 s, **of one run each.** Runs differ by about a tenth.

## The wrong guess

I had blamed the brakes: a lagging packer's sixteenth, and the pool's pace. Taking them off made it worse.

| Thousands a second | Packed | Paid |
|---|---|---|
| edef8cbb | 13.4 | **9.2** |
| No brake at all | 13.2 | 7.8 |
| A lagging packer keeps its whole quota | 15.4 | 9.9 |
| Lagging does not count as crowded, and a nonce behind a gap goes at once | 15.3 | 10.1 |
| Three times the window, with the first two remedies below | 15.6 | 14.0, but with a block every 2 s |

In every row far more was packed than paid. **The processors were spent on copies.** A packer leaves out what another lane has, but it learns of that only once it has checked the batch, about half a second later.

## Where the copies came from

**First, from the nodes themselves.** With clients that call no second node, pools released 14,000 a second and packers packed 19,000. A parcel that had waited 0.1 s moved to a lane that seemed free, up to three times, and left a copy in each queue.
Lanes seemed free because a stated backlog is taken to have drained since. There were 25,000 moves a second.

| Clients that call no second node | Copies packed | Paid |
|---|---|---|
| edef8cbb | About 5 | 13.2 |
| A parcel that moves is withdrawn | 2.5 | 16.9 |
| And none ever moves | 0.6 | **18.4** |

Moves are the defence against a packer that detains parcels, so they stop only while two fifths of the packers report a backlog. The last row is the ceiling for the next table.

**Then from the clients.** Each late transfer reached four or five nodes. A busy wallet also changed its home every 0.44 s, since each hurried call counted against the new home. Four fifths of what pools held was then behind a gap.

| Real clients | Copies packed | Paid |
|---|---|---|
| edef8cbb | | 9.2 |
| A. Withdrawal | 3.4 | 13.4 |
| B. A, and no moves while the lanes are busy | 2.4 | 13.5 |
| B, and checked signatures are remembered, so that a copy is cheap | 2.9 | 14.5 |
| B, and each wallet has one lane while they are busy | 1.7 | 12.7 |
| B, and a nonce behind a gap waits while blocks have room | 2.4 | 14.5 |
| C. B, and calm clients | 2.6 | 13.1 |
| C, and one lane for each wallet | 1.7 | 14.3 |
| The same, with remembered signatures, and windows that are freed two blocks sooner | 1.7 | 15.0 |
| **C, one lane for each wallet, and a nonce behind a gap waits** | **1.4** | **16.5** |

The last row is the design. It pays nine tenths of the ceiling.
Most single steps are within the noise. One lane for each wallet gained in four of five pairs of runs, counting those below. Remembered signatures would have touched the check of signatures for about as little, and were left out.

## A stall near the limit

At 16,000 a second, with the same pause. These are the transfers that were due from 6 s after it.

| | Paid a second | p50 / p99, s |
|---|---|---|
| edef8cbb | 11,500 | 6.3 / 14.3, and growing |
| The same, with no second node | 14,200 | 2.7 / 11.0 |
| B | 13,800 | 5.5 / 11.0 |
| B, and one lane for each wallet | 14,700 | 4.5 / 10.8 |
| C | 14,700 | 3.8 / 8.5 |
| C, and one lane for each wallet | 15,500 | 3.5 / 10.2 |
| C, and gaps wait | 15,900 | 3.6 / 11.0 |

So the backlog stops growing, but with a seventh of the hosts' time to spare it is not made up quickly. The whole design was not run on this drill.

## What else changed

A second reader attacked [the rule that lanes judge wallets](550-judging-wallets-and-not-nodes.md), and showed two holes.

- **B1822.** Junk that blocks had passed over could be sent again, and passed a strict lane without bound: 5,000 of 5,000. It now draws on its wallet's credit or its node's allowance, and 362 pass.
- **B1823.** Copies that waited in one queue together were all spread. Now one is. They still draw on their wallet's credit in a strict lane, until the first is held.

The same reader then attacked the new rules.

- **B1825.** A liar could draw on any wallet's credit in a strict lane with forged transfers, and withdraw them before they were checked. A strict lane now ignores withdrawals.
- **B1826.** Seven lying packers could make the lanes seem busy, and then hand a parcel round among them for over 10 s. It now stays only for a second longer than its packer's stated backlog, and then prefers a lane that has stated none. No drill has run with these two mends.

## What is left

- Clients that pay seldom still call five nodes in 3 s, and a refusal or a `behind` still moves a busy wallet. A node that told such a client that the chain is crowded would end most copies. That changes the API and both clients, and was not built.
- A liar's parcel with true copies and one false signature makes a packer drop the honest copies in that job. That costs them half a second, once for each liar and packer.
- A wallet chooses its address, and so its lane while the lanes are busy. Junk that is aimed at one lane makes that lane unsound, and nodes then draw among the others. Nobody has tried that attack.
- The counters and the designs that lost are in the commit "Try brakes and remedies for an overload, behind switches".

## Tests that changed

- The test of a packer that swallows or detains parcels counts the parcels that are sent. It now leaves out withdrawals, which carry no transfer. The adversary `counterfeit` forges none, since they have no signature.
- One known failure of B59 now keeps every promise, on six seeds of six, and is an ordinary test with its seed and load.
- The other known failure of B59, on processors 320 times slower, broke `Inclusion` on three seeds of eight, and `NotLost` on seven. It now breaks `NotLost` on all of 24 and `Inclusion` on none, so the test expects that, as `known_b59_transfers_stay_unpaid_…`.
  On those eight seeds 7,200 are paid in the mean, for 6,700. But nodes refuse only half as many, so they promise more that they do not pay.
- The known failure of B828 showed on none of its twelve seeds, and on four of the next twelve. It now needs six sound runs among the twelve, for one, and now looks for an unsound one among sixty.

The drills above told blocks with room by the bytes of a whole slot. The design goes by the last block, which the pool already knew.
