# B1320. A generated client returned nothing for a paid transfer

**Found by** a model that tried the product as a newcomer.

**How it showed.** With openapi-python-client 0.29.1, `submit` returned `None` for a transfer that was paid. So did the batch and the look-up. A caller who takes that for a failure pays again.

**Cause.** utoipa writes `allOf` for a flattened field, and for a variant that wraps a struct. The generator cannot read an `allOf` that has a `oneOf` as a part, or a `$ref` with a description in one. It warns, leaves out each answer with that schema, and exits 0. Schemathesis reads such schemas well, so no test noticed.

**Fix.** The node rewrites every `allOf` in its description as one object, or as a `oneOf` of objects. No answer has changed. Writing these two schemas by hand was rejected, since the next flattened field would bring the fault back.

**Left.** That generator reads no JSON on lines, no OpenMetrics and no bare bytes. So it leaves out the three streams, `/metrics` and the followers' two routes. Each stream has a route in plain JSON beside it.

**Test.** `b1320_…` in `crates/node/tests/outside.rs` generates a client, allows only those six warnings, and calls every other route but the one for seats' orders. What the client returns must equal what the node sent. Seen to fail without the fix.
