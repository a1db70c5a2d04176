# B902. A candidate that moved was seated and never heard

**Fixed.** Found by an independent test of the operator's tools, by a model.

**How it showed.** The members had moved since the genesis, and a candidate moved after its order. It was ejected as absent, or the chain stopped if it was needed.

**Cause.** Each side knew only the other's old address, and new ones travelled only between members.

**Fix.** A validator that no peer answers asks its upstreams every 2 s where the members have moved, and greets two there. Only a peer's own signed answer changes its address.

**Test.** `b902_…` in `node/tests/seats/main.rs`, seen to fail without the fix.
