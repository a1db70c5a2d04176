# B2310. A chain paid nothing after a client fell behind

**Found by** a model, in [entry 557](557-joining-under-load.md).

**How it showed.** In two runs in which a follower joined under load, a client fell 20 s behind, and the chain then paid nothing, even with free cores. The cause is not known.

**Cause.** It is not traced. Gaps in the nonces are a guess.

**Open.** The benchmark now refuses such a run, which mends nothing.
