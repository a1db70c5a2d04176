# B790. The Rust feed did not use its own handover to name the culprits

**Found by** an independent test of the clients on a forked chain, by a model.

**How it showed.** By reading, beside the like fault in the relayer. Once the credited branch was no longer on show, the feed stopped but proved nothing.

**Cause.** Only nodes were asked for the end of the shared epoch.

**Fix.** The finalize certificate of the handover that the client has verified is one side of the search.

**Left.** It is not kept in the cursor, so a restart loses it.

**Test.** `b790_…` in `client/tests/handovers.rs`.
