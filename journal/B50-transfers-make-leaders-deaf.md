# B50. A burst of transfers made coming leaders deaf

**Seen.** 22 validators on four cores got twice the peak for 25 s. Nothing was final for 24 to 35 s, and a quarter to a half of the transfers were never paid.

**Cause.** Forwarded transfers shared the inbox's first lane with shards, so a coming leader read thousands of them before any ping or certificate. It was taken for absent, the next leader
was sent the same, and each former leader went on checking transfers for a round that was over.

**Fix.** Transfers and their acknowledgments have a lane of their own, after clients and history. Each lane has its own accounts, so a peer's transfers cannot put its votes in debt,
and a peer whose votes are in debt still gets turns among transfers. A validator that leads none of the next ten rounds takes no transfers in, and drops those that it has not checked.
[B51](B51-forwarding-in-a-stall.md) bounds what is sent.

**Tests.** `a_ping_does_not_wait_for_a_backlog_of_forwarded_transfers` and `clients_and_transfers_do_not_shut_out_a_peer_that_is_in_debt` in `replica/src/inbox/tests.rs`, and
`a_former_leader_spends_nothing_on_transfers_until_it_leads_soon_again` in `replica/src/mempool/tests.rs`.
`scenarios/load/overload` and `overload-simulated` are the whole case, and take minutes, so CI runs neither.

With seeds 11, 12 and 13 the drill kept every promise and paid all 345,000. The last two also had the fix for B59, and missed no slot. The simulation's worst five slots paid 46,655 with seed 1, for 16 before.
`scenarios/crowded/busy-wallet`, simulated with seed 1, has the same p99 wait of 1.7 s as before.

**Cost.** Each peer has one more share of the inbox, which is 20 MB for 399 colluders, and a credit in each lane. A transfer can now wait behind forged certificates, as a vote does.
A backlog still drains slowly on processors with little to spare: the drill's p99 wait was up to 55 s with seed 11.

**Attacked.** With transfers back in the first lane, the ping's test fails with a wait of 719 ms. The new lane had broken the bound of 0.5 s on colluders' work ahead of a transfer, which [B60](B60-honest-peers-in-debt.md) tells of.
An independent reading found no transfer that a former leader can lose: an acknowledgment ends the repeats of one round only, and the origin, a follower too, keeps the transfer and renews it.

**Found by** the audit of overload, at 1f00fe2. Its authors had seen it in [entry 83](83-overloaded-hosts.md).
