# B116. A busy wallet at a far validator fell ever further behind

**How it showed.** With [B115](B115-transfers-at-a-far-validator.md) mended, one wallet sent 100 transfers a second for two minutes through a validator 1.8 s from 99 others, in the simulator. Its waits grew to 103 s.

**Cause.** After one batch has missed, all later nonces must be sent again. The node spent its allowance on the same lowest ones in each round, until it saw them in a block some six rounds later.
So one allowance was paid in a round trip, and the allowance, which follows what is paid, never grew.

**Fix.** Such a node notes the round whose block should hold what it renews. Until then the allowance goes to other transfers first. The worst wait in that run is 10.0 s.

**Test.** `a_far_node_spends_its_allowance_first_on_what_is_not_on_its_way`, in `ledger/tests/ledger/forwarding.rs`.

**Cost.** The allowance and its limits are the same. A far node remembers up to eight rounds of what it renewed. While it has a backlog, a batch that is lost waits a round trip, and not a round.
Validators sent 0.41 Mbit/s in that run, for 0.25, since the same transfers were carried in less time. Other nodes renew exactly what they did.

**Attacked.** An independent tester had one wallet send 100 transfers a second for 45 s, through one of 48 real validators. In three runs, with links of 1.8 s or a slow uplink alone, all were paid.
The oldest that was unpaid, read every 3 s, had waited 8 s at most.

**Found by** a run of far validators in the simulator, after B108.
