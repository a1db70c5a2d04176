# B60. Honest peers fell into debt, and waited behind colluders

**Seen.** In about one random scenario of 5,000, colluders took 0.5 to 1.2 s of a core ahead of an honest peer's shard, transfer or request. The bound is 0.5 s.

**Cause.** A peer had one account for all its messages, and among 1,200 its credit is less than one signature check. So a peer that had brought a certificate waited, with all that it sent,
until each colluder's cheap messages had cost as much. A debt that was paid off was also noticed only when that peer's next message came.

**Fix.** Each lane has its own accounts, and who is in debt is decided as each message is taken. The six seeds pass, and 1,261 fresh sieges (`explore --sieges --seeds 14000 --first-seed 97000000`) broke no promise.

**Tests.** `sieges_that_once_held_honest_peers_back_keep_every_promise` in `lab/tests/sim.rs`, and `a_debt_in_one_lane_holds_nothing_back_in_another` in `replica/src/inbox/tests.rs`.

**Cost.** Colluders have a credit in each lane, so more of their work can go before history and transfers. No more can go before a shard, but for the turns of [B35](B35-old-certificates-for-free.md).

**The search for a spoilt share** was charged to the voter whose share completed the sum, which by calculation could put it in debt for half an hour. A step that finds another peer out is now charged to that peer, also if it was
distrusted already: `the_search_for_a_spoilt_share_is_charged_to_its_sender`, in `replica/tests/cluster`.

**Seed 84002966** broke `inclusion` for another reason: colluders helped to skip rounds of 11 s, so a needed starter could neither resume nor rejoin. [B53](B53-old-strikes.md)'s fix mends that, and the seed is in the test.

**Seed 122003214.** A validator resumed from a pause to 206 messages of transfers from one honest peer. Within the lane each waited for one message of every colluder, and the lane had a tenth of the time while colluders
spent their credit in the two lanes before it. So 1.5 ms became 15 ms for each message, and the 35th waited 511 ms. The credits that the first fix gave each lane add up, and the bound is for all of them.

Now only a peer that has used under an eighth of its credit holds transfers to a tenth. Beside any other they get half, in debt or not. Pings, votes and shards keep their turns.
The cost is that under a flood of transfers, a peer that sends many shards or requests at once is read half as fast. The seed is in the test, and since seeds shift,
`colluders_cannot_spend_the_credit_of_every_lane_ahead_of_a_backlog_of_transfers` pins it in the inbox. Then 540 fresh sieges (`--sieges --seeds 6000 --first-seed 131000000`) broke no promise.

**Left.** A backlog of about 100 of the cheapest messages still waits over 0.5 s, if 399 colluders match it: `known_b60_colluders_take_over_half_a_second_ahead_of_a_long_backlog_of_transfers`. No order of service can hold the bound
for every backlog. Colluders that send just what an honest peer does cannot be told from it, so they take 399 times its own work, which passes 0.5 s at 250 such messages.

**Attacked.** The bound for transfers had been raised to 1 s, and an independent attack put 0.5 s back. Seed 97001894 then broke it, with 509 ms. The cause was in [B35](B35-old-certificates-for-free.md)'s turns:
transfers got one short step after each long check of forgeries. With that mended, the seed stays under 300 ms, and it is in the test.
`a_debt_is_paid_off_while_its_peer_waits` now looks at what is served, and fails if time pays no debt.
Then 444 fresh sieges (`--sieges --seeds 5000 --first-seed 99000000`) and 500 fresh scenarios from 99100000 broke no promise.
Findings 18 and 19 of `xtask/refind.toml`, planted by hand, were found by 6 and 10 of the first 103 sieges.

A later attack read `Machine::payer`. While it reads a message, a follower can catch only that message's sender, so it never charges an account that it lacks. A distrusted peer adds no shares, so others cannot keep charging it.

**Attacked again.** The half for transfers moves part of the fault to shards and requests. In the inbox alone, 399 colluders filled every lane with the cheapest messages, ahead of one honest peer's backlog:

| The work that went ahead of a backlog of | 30 | 80 | 100 | 160 |
|---|---|---|---|---|
| Transfers, before the half | **599 ms** | **1,356** | **1,396** | **1,516** |
| Transfers, with it | 190 | 390 | 470 | **710** |
| Shards or requests, before | 85 | 228 | 285 | 456 |
| Shards or requests, with it | 85 | 414 | **547** | **897** |

No order can mend both: if one honest peer has 160 of each kind, the colluders' copies of them take 640 ms. The half is kept, since a busy wallet's node often has 30 messages waiting, and a peer seldom has 100 shards or requests.
`known_b60_colluders_transfers_take_a_long_backlog_of_shards_over_half_a_second` shows the cost.

**At 863e05a,** one of 20,000 fresh scenarios from seed 170,000,000 broke a promise, and it was this: 603 ms in 170014894.

**At 34e80f7,** two of 20,000 from seed 210,000,000 broke a promise, and both were this: 517 ms in 210005038, and 603 ms in 210018358.

**Found by** the audit of halts and the audit of recoveries, at 1f00fe2.
