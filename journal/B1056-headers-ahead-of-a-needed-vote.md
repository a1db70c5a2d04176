# B1056. A validator that presumed a block still put old headers ahead of its votes

**Fixed.** Found when a change of timing made `b275_the_chain_does_not_wait_…` take 20.06 s.

**How it showed.** A needed validator on a slow processor [presumed](181-presuming.md) the last block, and resumed after 8 s. It then found none of the next four proposals valid in time, and each round was skipped.

**Cause.** A node that is far behind also checks headers on the worker that is kept for urgent jobs, since it has no other use for it. One that presumes does have one. Each proposal waited there behind batches of old headers, for longer than its round lasted.

**Fix.** While a block is presumed, that worker takes two headers at a time, and not sixteen.

**What failed.** Keeping headers off that worker altogether. The validator's own reports then came too late for two other tests.

**Test.** That test, unchanged.
