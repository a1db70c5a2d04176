# Tests that changed when nodes began to refuse early

| Test | Was | Is | Why |
|---|---|---|---|
| `known_b813_fee_now_stays_at_the_least_while_short_blocks_leave_that_fee_out` | Required the wrong `fee_now` of the node that holds the backlog | Requires the right one there, and the wrong one of a second node that holds nothing. Its name ends `…_at_a_node_that_holds_nothing_which_short_blocks_leave_out` | That half is mended |
| `known_b59_slow_leaders_leave_accepted_transfers_unpaid` | Expected `not_lost` of `slow_backlog(20)` with seed 2 | Expects it of a lasting overload on processors 80 times slower | About one seed in seven shows it in the first scenario, and which ones changes with any timer. Every seed that was tried shows it in the second |
