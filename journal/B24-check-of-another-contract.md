# B24. `bridge check` passed though `BRIDGE` was another contract

**How it showed.** With an honest `BRIDGE_TX` and another `BRIDGE`, `check` said "is ready", and `register` gave the other contract's tag.

**Cause.** `check` looked at what the transaction created, and every other command at `BRIDGE`.

**Fix.** It fails if `BRIDGE` is set and differs.

**Test.** The one named B24 in `bridge/test/watch.test.ts`. **Cost.** None.

**Attacked.** An independent attack reran the test, and read the command for a `BRIDGE` that is empty, in lower case or no address. It found nothing.

**Found by** the audit of the clients, at 1f00fe2.
