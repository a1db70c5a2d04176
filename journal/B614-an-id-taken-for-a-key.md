# B614. Anyone could make `tessel receipt` deny a paid transfer

**Found by** an independent test of the command line, by a model.

**How it showed.** For 12 units, a payee paid the wallet whose secret key is the transfer's id. `receipt` then called the id a secret key, at every node.

**Cause.** A key looks like an id, so the command refuses to send one whose wallet was paid.

**Fix.** Such an id is cleared if a node can complete it from its first 12 bytes, by the new `?prefix=true`. That leaves 160 bits of a true key unsent. Trusting the journal was rejected, since a payee has none, and so was an option to override the guard.

**Left.** Such an id is still refused while it is pending, and at a node of an earlier release.

**Test.** `b614_…` in `cli/tests/user/questions.rs`.
