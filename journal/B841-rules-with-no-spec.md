# B841. Some rules are in no specification

**Fixed for seats and seals, in part for lanes, and open for the rest.** Found by a model that read the journal for faults that were left.

**Cause.** Seats came to the code before the spec, and only the lab's checker judged them, with the registry that the nodes gave it.

**Fix.** `Seats.tla` and `Spent.tla` have E2, E3 and E9 to E13. Every replay holds each block to them, and `cargo xtask compare` does so for random operations ([entry 380](380-a-spec-of-seats.md)). The code and the spec agreed at once.
`Seals.tla` models the seals of the mirror. It was written from the code, and no trace is held to it.
`Lanes.tla` has the checking of batches, C1 to C3 for plain transfers, and the threshold of C4. `Spreading.tla` adds a coarse model of repair, expiry, fetching and resending ([entry 518](518-a-spec-of-lanes.md)).

**Test.** The planted bugs whose names begin with `spec:`, and the models `Seating`, `Seals`, `Validating`, `Assembling` and `Spreading`.

**What is left.**

- `Lanes.tla` was written from the code. No trace is replayed against it, `compare` gives it no inputs, and it is not composed with `Validator.tla`.
- No module has shards and relays, the draw of packers, quotas and windows, the timers of lanes, the fading of complaints, or the messages by which a body is pushed or fetched.
- `Lanes.tla` has no orders, settings, operations, stamps, new accounts or last valid slots.
- The models of epochs are not composed with the validator's rules, and the Coq proofs know one epoch.
- No timed model has Byzantine validators or more than four, so none reaches L16.
- The large models run only under `cargo xtask slow`, and not in CI.

No fix was tried for these, and no test shows them. [The spec's page](../spec/README.md) says what is checked.
