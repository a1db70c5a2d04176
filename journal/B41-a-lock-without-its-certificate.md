# B41. A validator that is moved or loses its store can be barred from every block

**How it shows.** One of four is down. Another's uplink fails, and it completes a round's certificate with its own vote, which nobody else gets. Its operator moves it, or moves its store aside.
Three of four are then honest and connected, and nothing is final until the fourth returns.

**Cause.** Its marks outlive the store, and the certificate does not. The others build on the block's parent, and S5 bars it from every such block.

**Done.** It no longer says `running`. Its status says that its store lacks certificates, and what would end that. It answers starters as one with no record ([B18](B18-nodes-without-stores.md)).

**Open.** The chain still stalls. A resumer could repeat the justify vote that its record holds, so that the others complete the certificate, as [B55](B55-one-restart-on-slow-links.md) needs too. An export could carry the lock's certificate and block. Neither has been tried.

**Test.** `known_b41_a_validator_that_loses_the_only_certificate_of_its_lock_is_barred_from_every_block`, in `cluster`.
