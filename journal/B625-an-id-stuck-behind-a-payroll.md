# B625. A refused id was stuck after a payroll

**How it showed.** A payroll took the nonce of a refused `send --id`. Once the node had pruned that block, the id could never be paid there.

**Cause.** Only a node's proof could end a try.

**Fix.** The journal's own receipt of another id with that nonce ends it too, in both commands. That an id has no receipt is never enough, since a file can be lost.

**Test.** `b625_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
