# B2281. One node in maintenance slowed every command

**Found by** an independent test of the fix of B2017, by a model.

**How it showed.** One of two nodes was down, and its proxy said 503 with `Retry-After`. Commands took 8 to 17 s, where release 0.4.0 took at most one.

**Cause.** That fix took any such answer for a limit, and waited to try again. So a node that had said no looked silent, and each survey waited for it.

**Fix.** A 503 counts as a limit only if a request has just passed there, whatever its headers say.

**Open:** a proxy that says 429 to everything still costs that time. The client cannot tell it from a limit that others have used up.

**Test.** `b2281_…` in `crates/client/tests/maintenance.rs`, which fails without the fix.
