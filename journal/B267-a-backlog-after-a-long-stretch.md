# B267: a backlog that is paid slowly after a long stretch without finality

**How it showed.** `unfinalized` loses finalize votes for two minutes at 1,000 transfers a second, and then restarts everyone. With seed 878700 at 8316f049, 38,391 transfers were unsettled 122 s later, and blocks were empty.

**Cause.** Not the pools, as we had guessed. The stretch had 600 blocks where four beats made 120, and each block's proof holds all the later headers: up to 450 kB. The story's client does not ask for short proofs,
and spent all its time reading them. It sends its oldest transfers first, so it never came to the nonces that the pools lacked.

**Fix, in part.** Over 64 rounds above the last final block, leaders rest for nine beats (L3). Nothing is final then, so nobody waits longer. The stretch now has 131 blocks. A rest of five beats left about 180, and was not enough.

**Left.** A batch repeats the proof in each receipt, which was 2 of the 2.6 GB that the client read. On a busy machine it had 104,000 of 128,500 receipts after 98 s, and was getting 2,000 a second when we had to end the play.
**So the story has not been seen to pass.** The shipped clients ask for short proofs, and fetch the headers once.

**Played again with run 15's seed,** on full cores, it left 63,232 unsettled after 122 s, though all was well with the chain after 7.4 s. Batches repeated 1.85 GB of proofs, of up to 138 kB each.
At the record's end 28,934 had no receipt. Of those 13,852 were final, and the client had heard nothing of most others for over two minutes, so their pools had been lost since.
Leaving the descendants out of a large batch by default would mend it, but gives a client that cannot complete a proof a receipt that does not verify. We have not made that change.
The API promises each receipt whole up to 2,048 descendants, and a stretch has no nearer certificate. So a batch's answer cannot be shorter unless its client asks, and the stream already sends each proof once.

**Test.** The transcript `l03_resting`, `known_b267_…` in `crates/node/tests/api/long_proofs.rs`, and `blackbox/run unfinalized-878700`.
