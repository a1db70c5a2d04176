# B267: a backlog that is paid slowly after a long stretch without finality

**How it showed.** `unfinalized` loses finalize votes for two minutes at 1,000 transfers a second, and then restarts everyone. With seed 878700 at 8316f049, 38,391 transfers were unsettled 122 s later, and blocks were empty.

**Cause.** Not the pools, as we had guessed. The stretch had 600 blocks where four beats made 120, and each block's proof holds all the later headers: up to 450 kB. The story's client does not ask for short proofs,
and spent all its time reading them. It sends its oldest transfers first, so it never came to the nonces that the pools lacked.

**Fix, in part.** Over 64 rounds above the last final block, leaders rest for nine beats (L3). Nothing is final then, so nobody waits longer. The stretch now has 131 blocks. A rest of five beats left about 180, and was not enough.

**Left.** A batch repeats the proof in each receipt, which was 2 of the 2.6 GB that the client read. On a busy machine it had 104,000 of 128,500 receipts after 98 s, and was getting 2,000 a second when we had to end the play.
**So the story has not been seen to pass.** The shipped clients ask for short proofs, and fetch the headers once.

**Test.** The transcript `l03_resting`, and `blackbox/run unfinalized-878700`.
