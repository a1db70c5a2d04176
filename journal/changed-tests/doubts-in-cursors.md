# Tests that changed when a cursor began to carry a doubt

Nobody else has checked these yet. The old tests demanded that a start against another chain leave the cursor as it was. `known_b792` demanded that a true fork change it. [A client cannot tell the two cases apart](../365-a-fork-that-rests-on-a-cursor.md), so both could not hold.

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| `b792_a_start_against_another_chain_…` | The cursor was unchanged | It is unchanged but for `doubt`. On its own chain a feed drops that, and credits the next block | It checks the outcome too, which the old one did not |
| `b792_a_cursor_at_a_closing_block_…` | The same | It is unchanged but for `doubt` | Its feeds on both chains must still go on |
| B733 in `sdk/test/handovers.test.ts` | `onFork` was never called | It may get the same cursor with a `doubt` of the other chain, and never one with `forks` | B792 in that file shows that this cursor works on its own chain |
