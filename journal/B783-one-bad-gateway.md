# B783. One 502 ended a command before it had sent anything

**Found by** an independent test of the command line, by a model.

**How it showed.** `send` failed at a proxy's single error.

**Cause.** `Nodes::ask` took a failure on the way for a refusal.

**Fix.** A question has one spare call for each node, and four more.

**Test.** `b783_…` in `client/tests/liars.rs`.
