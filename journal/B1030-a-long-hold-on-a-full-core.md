# B1030. On a full core, a node that is catching up holds a transfer for longer than a slot

**Open.** Found by `blackbox/run --strict returns-264481`, which gives the story half a core, on c6322c46.

**How it shows.** A validator and a follower had just restarted. They answered 31 transfers after up to 7.3 s, where P56 promises an answer after a slot of 4 s.
The core had no idle time, and the clients were at most 52 ms late. No answer was wrong. In that run the validator also gave no verdict on a transfer that it had held, so the story missed that case. That is one run.

**Cause.** Not traced. A node's API gives way to all its other work, so this may be [B801](B801-catching-up-on-one-core.md) as a client sees it. No fix was tried.

**Tests.** That story, which [strict.toml](../blackbox/strict.toml) expects to fail, and `known_b1030_…` in `crates/lab/tests/starved.rs`. The simulator has no API, so that shows only the core thread's part:
the slot begins when that thread takes the transfer from its inbox, and the answer waits for the step that is under way.
