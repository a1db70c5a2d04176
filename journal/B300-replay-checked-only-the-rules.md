# B300. Replay checked only the rules

**How it showed.** It did not. It was found by reading: since epochs came, `cargo xtask replay` and `traces` judged every chain of version 4 by `Equal.tla` alone. So no such trace was checked against `Node.tla`, or against the other nodes'.

**Cause.** A run counted as having epochs if its genesis had the field `epoch_slots`, and every genesis of version 4 has it, with 0.

**Fix.** A run has epochs if that is above 0, or a trace enters one. Simulations of the ten scenarios then showed no fault that the gap had hidden.

**Test.** None of its own.
