# Tests that changed when a cursor began to carry a doubt

Nobody else has checked these yet. The old tests demanded that a start against another chain leave the cursor as it was. `known_b792` demanded that a true fork change it. [A client cannot tell the two cases apart](../365-a-fork-that-rests-on-a-cursor.md), so both could not hold.

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| `b792_a_start_against_another_chain_…` | The cursor was unchanged | It is unchanged but for `doubt`. On its own chain a feed drops that, and credits the next block | It checks the outcome too, which the old one did not |
| `b792_a_cursor_at_a_closing_block_…` | The same | It is unchanged but for `doubt` | Its feeds on both chains must still go on |
| B733 in `sdk/test/handovers.test.ts` | `onFork` was never called | It may get the same cursor with a `doubt` of the other chain, and never one with `forks` | B792 in that file shows that this cursor works on its own chain |

## Other tests of the clients

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| `useless_nodes_delay_one_payment_and_are_then_left_alone` | On a chain that began in 1970 | On one that has just begun | On an old chain it demanded that a first receipt be believed without a frozen node's handovers, which was a gap in [B390](../B390-a-second-past.md). No assertion or limit changed. `b390_a_first_payment_…` beside it has the old chain, where the frozen node is asked once |
| The nodes that `showing` makes, in `sdk/test/forks.test.ts` | Gave one header for any page | Give the whole page, as a real node does | No assertion changed |
| `known_b880` in that file | The other branch ended two blocks before the cursor | It ends 30,000 before | The first case is mended, and is now the test B880 |
