# B2066. An upgraded validator paid nothing while few others had upgraded

**Found by** two independent tests, of the core and of the operator's tools, by a model.

**How it showed.** Among over 24 validators of 0.3.0, each that had upgraded said `pending` and paid nothing, until over half had. Among 17 to 24, the first paid only if it was a packer. They led empty blocks meanwhile.

**Cause.** A lane opened only once its packer served over half of the validators, and 0.3.0 greets no packer. With no upgraded packer there was no lane at all. A leader made its block only of the lanes' batches.

**Fix.**

- While the rules make leaders push every body, a lane opens once it serves a sixteenth.
- Under any rules, a validator that has had no lane for four final blocks and half a slot puts the best of its pool into each block that it leads. It pushes that body, and sends no outline.
- It then takes new transfers only while it leads within 12 slots of an idle chain, and says `busy` otherwise. Among 1,200 its turns are minutes apart, and a client does better elsewhere.

A stall or a split closes lanes too, but finalizes nothing, so it refuses nobody.

**What is left.** A node that refuses for this reason does not say so in its status. A follower still says `pending` if its only upstream is such a validator, and tries again until that leads.

**Tests.** `b2066_…` in `crates/lanes/tests/lanes/spreading.rs`, `crates/replica/tests/cluster/no_lane.rs` and `crates/ledger/tests/ledger/backlog.rs`. The first two fail without the fix.
