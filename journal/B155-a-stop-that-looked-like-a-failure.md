# B155. A node that was stopping answered good requests with `internal`

**How it showed.** In run 9 of the promises (P63), and then in 14 of 60 stops by SIGTERM under 32 readers. The log had an error for each.

**Cause.** A stop cancels the reads that have not begun, and every read that did not end counted as a failure.

**Fix.** A cancelled read is answered `busy`. No other task's end leads to `internal`.

**Test.** `b155_a_read_whose_turn_comes_as_the_node_stops_is_no_failure`, in the node. It failed before.

**Cost.** None.

**Attacked.** An independent tester's 211 stops, under eight kinds of request, gave no such answer.

**Found by** the independent check of the promises.
