# B2328. A plain vouch ignores the stores of the seat's nodes

**Found by** an independent test of the fixes for signers, by a model.

**How it showed.** At a signer, a plain `vouch` for an old image is taken though the seat's standby has later blocks. With three seats of four so restored, the chain forked. The standbys answered with stores that were 34 blocks further on. `--accept-risk` refused, and so did a plain `vouch` when the standbys were also upstreams.

**Cause.** By reading: `Override::check_votes` compares the record only with the upstreams' votes, and a plain word skips the check of the stores' heights.

**Open.** Have each node report the seat's highest vote in its store, and compare that too.
