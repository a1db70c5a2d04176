# B2067. The last validator on 0.3.0 lost the blocks that it led

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** 23 of 24 validators had upgraded. The other was sent 1,000 transfers, and paid none in four turns.

**Cause.** From 32 kB on, 0.3.0 spreads a body in parts. Later releases relayed those and did not read them. They fetched the body instead, from peers at random, though only the leader had it.

**Fix.** Up to version 7 of the rules, a validator gathers the parts that the leader names, and joins them.

Asking the leader for the body would have been shorter, and enough among 24. Among 1,200 it would have to send 120 MB for a block of 100 kB, which takes ten seconds.

**What it costs.** 50 lines, which can go with the last release that shares a chain with 0.3.0. The joined body is hashed on the thread that votes, once in such a round. A validator that misses the leader's own header still has to fetch the body.

**Test.** `b2067_…`, in the replica's `dissemination`. It fails without the fix.
