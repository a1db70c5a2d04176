# B2042. Kills alone stopped the chain for good, since the kept block stayed on the standbys

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** Four seats' active nodes were killed while a block was held and not yet final. The standbys took over without it, and the signers were locked on it. The killed nodes came back with the block, as standbys, which tell nobody. Nothing was final again.

**Cause.** The signer chose by the round alone, and skips took the wrong node ahead.

**Fix.** Each node reports the highest block that it keeps. A standby that has something which the record promises, and which the active node lacks for 2 s, gets the session ([720](720-which-node-the-signer-serves.md)). After six such kills on links of 40 ms, five blocks were final within 0.9 to 4.6 s of the nodes' return.

**What it costs.** A second version of the signer's protocol. If a node needs over 2 s to fetch that block, the seat may change nodes once more than it had to.

**Test.** `b2042_…`, in the signer's `remote`, and `Serving` in the spec. They fail without the fix.
