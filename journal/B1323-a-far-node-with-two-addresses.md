# B1323. The SDK never reached a far node whose name had two addresses

**Found by** a model that put a node 300 ms away, under a name with both families of address, from a host with no IPv6.

**Cause.** Node.js closes each call but the last after 250 ms, before it tries the next address. The last could not work.

**Fix.** The SDK's own agents start the next call after 250 ms and keep the earlier ones, as RFC 8305 says. The first to connect is used. The Rust client already did so.

A longer limit was rejected. It would only move the distance at which this fails, and every call would wait that long for a dead first address.

**Left.** The call to a proxy is still Node's own.

**Test.** B1323 in `sdk/test/names.test.ts`. Seen to fail without the fix.
