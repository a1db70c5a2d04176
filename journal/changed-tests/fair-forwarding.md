# Changed tests of forwarding and of passing states

## Forwarding

`forwarding_goes_by_fee_and_then_age_and_a_late_high_fee_passes_what_is_unsent`, in `crates/ledger/tests/ledger/crowding.rs`, required that a lane send by rank alone. That order was the cause of [B679](../B679-a-starved-lane.md).

Its workload is the same, and it still pins the whole order. The single payment of wallet 1 now goes in the second datagram, and no longer behind all 500 of wallet 2. The test also pins the first burst now, which it used to ignore.

## Passing states

`a_validator_with_far_more_bodies_than_state_tries_the_last_state_ever_more_seldom_while_the_chain_moves`, in `crates/replica/src/sync/tests.rs`, required each try to be at the last height.
Since [B821](../B821-no-place-for-an-honest-askers-state.md), later tries are at a landmark. The test requires tries in the same slots as before, and now pins the height of each.

## B59's seed

The new order of forwarding changed which runs show [B59](../B59-blocks-too-large-for-their-leader.md). Of seeds 1 to 16, 4 and 15 did before, and 2 does now, so the bug is not mended.
Seed 15 stays, as an ordinary test that must keep every promise. `known_b59_slow_leaders_leave_accepted_transfers_unpaid` shows the bug with seed 2.
