# B834. A validator did not fetch lost headers from its upstreams

**Fixed.** Found by an independent test of the fixes for B252 and B632, by a model.

**How it showed.** A lone validator that listed an archive lost an old file of headers, and a later file of bodies. In three runs of three neither came back, and their receipts stayed at 503.

**Cause.** Only the replica filled holes, and it asks only members. Both fetchers of bodies stopped at the first height that had no header.

**Fix.** A hole that has not shrunk for four slots is sought [among upstreams and followers](351-handing-old-blocks-back.md). Bodies in a hole are not tried until their headers are back, and one failure ends nothing else.

**Tests.** `b834_a_lone_validator_gets_lost_headers_and_bodies_from_an_upstream` and `b834_headers_that_nobody_gives_keep_it_from_no_other_body`.
