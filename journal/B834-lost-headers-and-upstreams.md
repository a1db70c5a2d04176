# B834. A validator does not fetch lost headers from its upstreams

**Open.** Found by an independent test of the fixes for B252 and B632, by a model.

**How it showed.** A lone validator that listed an archive lost an old file of headers, and a later file of bodies. In three runs of three neither came back, and their receipts stayed at 503. The log advised listing an archive.
In one try, `history import` and `history export` then failed too, and advised moving the chain's only validating store aside.

**Cause,** by reading. Only the replica fills holes, and it asks only members. The fetching of bodies from upstreams begins at the lowest height and ends at its first failure, which is always the missing header. No fix was tried.

**Test.** None. A real node needs thousands of rounds to have an old pack.
