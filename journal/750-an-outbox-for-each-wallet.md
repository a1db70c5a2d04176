# 750. An outbox for each wallet

2027-01-10.

## The problem

Three bugs had one cause: [B2030](B2030-orders-held-for-good.md), [B2031](B2031-an-unfunded-order-held-up-the-rest.md), and before them B1475. The pool *parked* a transfer for any of six reasons, and woke it on certain events: its account changed, its predecessor left, or it became runnable.
That was sound for plain transfers, since something that is on its way comes before each. Orders have nothing before them. Whether one might go was a flag, which was set when it was admitted and renewed on one of two paths.

## The options

| Option | Verdict |
|---|---|
| Renew the flag on the quick path, and wake what it frees | It mends B2030 and not B2031. It would have been the third patch on that spot |
| Keep the wakes, and give each parked transfer a timer as well | A missed wake would then cost a slot, and nobody would notice it |
| No ration in the pool: whatever is early goes again after each block | A payroll would go to the packer whole five times a second. Not built |
| Let a rationed wallet send its credit once in each block | A flight takes three blocks, so it would overshoot the packer's count, and honest packers would be blamed. Not built |
| **Work it out from the state, after every block** | Built |

## The design

Each transfer has one *stage:* queued, sent or waiting. Each wallet has an outbox, which is derived from its transfers' stages and is kept nowhere else.

A transfer's *place* is its distance from the account's nonce, or for an order how many of the wallet's runnable orders are sent. It may go if that is within the wallet's allowance. The first place is 0, and no allowance is less, so a wallet that can pay has something queued or sent.
`Pool::check` now checks that, in the pool's tests and after the simulator's steps. Every final block looks at the front of each outbox, and stops at the first transfer that may not go.

Five tables that were keyed by wallet have gone, with their sweeps, since the outbox goes when the wallet's last transfer does. One of them also leaked: a displaced rival left its key among the parked for as long as its account stood still.

## Figures

These are simulated, with 16 to 40 validators on `world`, and **one seed each.** Waits are p50 / p99 in seconds. They include the wider window of [B2034](B2034-empty-blocks-beside-a-backlog.md), and [B2008](B2008-judged-by-an-old-state.md).

| Scenario | 2bfb3b77 | Now |
|---|---|---|
| Healthy, 3,000 a second | 0.59 / 0.85 | 0.59 / 0.85 |
| A third run `sabotage`, on links that are 80 ms slower | 9.8 / 36.3, and 207 unpaid | **5.7 / 18.4,** all paid |
| 14 of 40 are killed for 22 s: until 99% of the backlog is paid | 6.7 | 5.4 |
| The same, with wallets that use many nodes | 9.6 | **5.4** |
| One busy wallet at eight nodes, of which three censor | 11.3 / 20.6 | 9.8 / 20.3 |
| Offered 12,000 a second, on processors that are 20 times slower | 8.6 / 31.4 | 8.7 / 28.5 |
| The same, on blocks that pay 6,800 | 3.8 / 19.3 | 3.7 / 19.3 |
| `spam` on small blocks | 4.8 / 21.8 | 4.9 / 23.0 |
| `squat`: Mbit/s sent | 2.7 | 2.7 |
| `stuff_lane`: Mbit/s sent | 30.8 | 30.8 |

No run broke a promise that the checker judges.

## What it costs on a healthy chain

Nothing that shows. This and [the dearest rival](751-the-dearest-rival.md), at c6a112ee, took turns with 2bfb3b77 on a virtual machine of 32 cores (AMD EPYC).
Each run was `tessel-lab drill` with seed 1: 16 validators with worldwide delays, 400,000 wallets, and 30,000 transfers a second for 15 s.

| Commit | Median wait, ms | p99, ms | Cores for each validator |
|---|---|---|---|
| 2bfb3b77 | 628, 1,284, 639 | 926, 1,803, 932 | 0.81, 0.87, 0.81 |
| c6a112ee | 836, 629, 612 | 1,243, 934, 939 | 0.87, 0.83, 0.81 |

In each commit's slow run, the machine's cores waited for their host for 180 s or more, against at most 35 s in the others.
