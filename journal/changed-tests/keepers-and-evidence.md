# Checks of kept blocks and evidence, with changes of seat

| What | Old | New | Why |
|---|---|---|---|
| The simulator's `show_horizon` | It took any upstream's epoch | It leaves out an upstream on another branch | Stricter. A real node cannot verify those handovers, and this hid [B490](../B490-a-stranger-on-the-other-branch.md) from its test |
| A drill's `Gate` | Offences that came by the API crossed a partition | They wait until all of a node's upstreams are within reach | Nodes now look for a fork over HTTP, past the wire that a drill cuts |
| `lost_by_all` | It excused a lost era if most of its keepers among the founders lied or lost their disks | It draws the keepers in the epoch of the last honest validator to prune the era | The same where no seat changes. Otherwise the founders' draw was of validators who were never asked, so it could both blame and excuse wrongly. [250](../250-the-blocks-that-no-store-held.md) |
| `lost_by_one` | A node's window ended at the last block that it reported | If it has reported nothing since its last start, the window ends at its store's last final block | It asks for a window of the same length. A crash can hide the reports of blocks that were written |
| `check_spread` | Every honest node on a side was owed the evidence | A node with no seat is owed it if any chain of upstreams, in either direction, links it to those who know. All with a seat are still owed it | It asks less of one kind of node: a follower whose upstreams are all Byzantine or down, and that no honest node follows. No message could reach that |

## Second reader

From the diffs, by one who wrote none of them, and without running their tests. Each old check was wrong as the table says.
`show_horizon` and the `Gate` give a node less help than before. `lost_by_one` asks for as long a window, and its doctored record shows that it still notices a loss there.
`check_spread` excuses only a node that no message could reach, and its test shows that a follower with one honest upstream is still owed the evidence.
`lost_by_all` now checks what the product does. That is less than a reader might hope: an era that honest founders kept can be lost once a later draw gives most of its keepers' places to liars.
