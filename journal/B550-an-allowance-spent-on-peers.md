# B550: a former leader spent its allowance on its peers' transfers

**How it showed.** `a_link_that_overflows_all_the_same_costs_no_slot` left 2,320 of 120,000 transfers unpaid, 16 s after its load had ended. The last blocks held about 500 each.

**Cause.** Each leader held about 3,000 of the busiest wallet's transfers, behind one nonce that nobody had sent it. A node forwards the peers' transfers behind which its own clients' run.
A former leader holds a busy wallet's whole run, so those used up its allowance: one with 138 transfers of its own filled a lane with 933. Its later ones, which only it could send, reached no leader.

**Fix.** Peers' transfers may take half of an allowance.
The new test then showed a second fault: if peers' transfers filled one part of a renewal, the next part began after the client's own. It now begins at it. That changed no figure below.

| Seed, at 100 Mbit/s | Unpaid before | Unpaid after | The longest wait after |
|---|---|---|---|
| 1 | 2,320 | 0 | 16 s |
| 10 | 2,381 | 0 | 11 s |
| 21 | 644 | 0 | 29 s |

Those are the three that failed, of seeds 1 to 24. The others were not run again. At 939c4fe3 none of the 24 left any unpaid, though that code was the same, and one had a wait of 33 s.

**Left.** Before the fix the median wait was over 3 s on 13 of the 24 seeds, and at 939c4fe3 on 11. The others had under 2 s. Forwarding does not slow down for such a link, which is [B268](B268-collapse-on-thin-uplinks.md).

**Test.** That one, unchanged, and `b550_a_former_leader_sends_its_own_clients_transfer_however_many_of_its_peers_come_before`.
