# B264. A key that was given to `tessel receipt` went to the node in a URL

**Cause.** A key and a transfer's id are both 64 hex digits.

**Fix.** The command first derives the address that the id would have as a key, and stops if the node knows that account. An address gives no key away. This keeps a funded key out of honest nodes' and proxies' logs, for one more request. It is no defence against a node that lies.

**Test.** `b264_…` in the command line's `secrets`, which saw the key in a request without the fix.

**Found** in [a trial of the new defaults](117-the-defaults-tried-by-a-stranger.md).
