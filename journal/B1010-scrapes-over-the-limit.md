# B1010. A client over its limits could have `/metrics` made without end

**Fixed.** Found by a model, in reading the API's limits.

**How it showed.** That route answers a client that is over its limits, since a flooder may share an address with Prometheus. Each of a client's connections could thus have the whole text made ten times a second, and hold a copy of it, with no points left.

**Cause.** The exemption was from the refusal, and so from the only bound on the work.

**Fix.** All such clients share one text, which is made at most once a second.

**Test.** `b1010_…` in `crates/node/tests/api/crowding.rs`.
