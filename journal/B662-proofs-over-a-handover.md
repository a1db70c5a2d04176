# B662. Proofs that end in trailing headers were never shortened

**Fixed.** Found by independent tests of the store and of the SDK, by models.

**Seen.** One reader of old blocks took 2 GB of an archive. After a long stretch that ended at a handover, `watch` refused every node's answer as too long.

**Cause.** `/v1/headers` gave only final headers, so a proof with trailing ones was sent whole. The cache of blocks counted only their bodies.

**Fix.** No proof leaves its epoch, so `after` tells the node which epoch a round is of. It now gives trailing headers too, and such proofs are abridged like any other. Clients need no change. The cache counts descendants.

**Left.** The proof of a closing block itself stays whole, as it is in its handover. A program that walks `/v1/headers` back across a handover may get a trailing header, and should then ask with a higher `after`, as the explorer does.

**Tests.** `b662_a_long_proof_that_ends_in_trailing_headers_is_abridged_and_can_be_completed`, seen to fail without the fix. No test measures the cache.
