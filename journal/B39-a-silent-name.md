# B39: One upstream with silent name servers hung a follower's API

**How it showed.** One of three upstreams went away with its name servers. From 8 s later the follower's reads of a block hung and a payment timed out, while `/ready` was a 200.

**Cause.** `reqwest` called `getaddrinfo` once for each connection, on the API's three blocking threads. The readers of the disk and the signature checks need the same three.

**Fix.** Every HTTP client of ours has the resolver of `client/src/resolver.rs`. A name has one look-up at a time, on a thread of its own, and all who ask meanwhile share its answer.
A command no longer waits at its exit for a look-up that it has given up.

**Tests.** `a_name_is_looked_up_without_the_runtimes_blocking_threads` and `a_silent_name_has_one_look_up_and_holds_up_no_other`, in that file. On real processes,
`blackbox/edges/silent_upstream_name.py`.

**Cost.** A thread is started for each look-up.

**What failed.** Look-ups that take turns, without sharing the answer, would let a name that is only slow use up the 5 s of every connection behind the first.

**Attacked.** An independent attack reran the script, which held, and read the look-ups of validators' names, which have threads of their own too. It found nothing.

**Attacked** in the SDK, which had the same fault: [B94](B94-a-silent-name-in-the-sdk.md).

**Found by** the audit of the node from outside, at 1f00fe2.
