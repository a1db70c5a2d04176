# B860. Hurrying a `send` that still waited for its genesis paid twice

**How it showed.** A `send` with no id and no `--genesis` waited at a paused node, and was run again with a higher `--fee`. Both exited 0, and the payee had 5,000 for 2,500, in 5 of 8 tries.

**Cause.** A command [made itself known](B601-hurried-and-paid-twice.md) in the journal's folder, which is named for the chain. So it was unknown until a node had answered.

**Fix.** The notice is beside those folders, and is made before the command waits for a node or a password.

**Test.** `b860_…`, in the command line's `journals`.

**Found by** an independent test of the clients, by a model.
