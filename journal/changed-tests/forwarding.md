# A changed test of forwarding

`forwarding_goes_by_fee_and_then_age_and_a_late_high_fee_passes_what_is_unsent`, in `crates/ledger/tests/ledger/crowding.rs`, required that a lane send by rank alone. That order was the cause of [B679](../B679-a-starved-lane.md).

Its workload is the same, and it still pins the whole order. The single payment of wallet 1 now goes in the second datagram, and no longer behind all 500 of wallet 2. The test also pins the first burst now, which it used to ignore.
