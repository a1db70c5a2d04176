# B1470. The first cursor of another chain blamed the nodes

**Fixed.** Found by the Python client's tests.

**How it showed.** A Rust feed was given a cursor of height 0 with another hash than its genesis has, as when a devnet's is left in a database. Each call said that the node's proof was false, and not to trust the node. Nothing was credited.

**Cause.** The client asks its nodes for the header at a cursor's place, to tell a wrong cursor from a lie. No node has a header for round 0, so it never reached a verdict.

**Fix.** A place of height 0 that is not the genesis is false, with nothing asked.

**Test.** `test_a_changed_cursor_is_invalid` in `python/tests`, which failed without the fix.
