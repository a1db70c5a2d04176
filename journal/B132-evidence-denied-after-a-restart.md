# B132. Just after a restart, a node that had halted on a fork said that it held no evidence

**How it showed.** Its first answer to `GET /v1/evidence` was 404, and `tessel evidence` said "holds no evidence against anyone" and exited 0.
A follower with three `https` upstreams did so in 37 of 40 starts, and a validator in 1 of 90. `culprits` was 0 for as long.

**Cause.** The API learned of the evidence on the disk from the core's first step, and served before that. Likewise a node
is halted one sync before its proof is on the disk, and said 404 in between.

**Fix.** `handle::connect` reads the evidence from the store. While a node is halted and has no synced proof of the fork,
`GET /v1/evidence` waits for it, and says `busy` after 5 s.

**Tests.** Those named B132, in `crates/node/tests/api/outcomes.rs`. With real processes, 90 of 90 first answers now give the evidence.

**Cost.** One more read at the start. `culprits` still counts only what is synced, so it follows `halted` by one sync.

**Attacked.** An independent tester's 105 first answers after a restart all had the evidence, 15 of them with a password on the key.

**Found by** an independent tester of the API.
