# Checks of kept blocks and evidence, with changes of seat

None of these has had its second reader yet.

| What | Old | New | Why |
|---|---|---|---|
| The simulator's `show_horizon` | It took any upstream's epoch | It leaves out an upstream on another branch | Stricter. A real node cannot verify those handovers, and this hid [B490](../B490-a-stranger-on-the-other-branch.md) from its test |
| A drill's `Gate` | Offences that came by the API crossed a partition | They wait until all of a node's upstreams are within reach | Nodes now look for a fork over HTTP, past the wire that a drill cuts |
