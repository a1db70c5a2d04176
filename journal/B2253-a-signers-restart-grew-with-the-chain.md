# B2253. A signer's restart took a round trip for each epoch of the chain

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After 1,000 epochs, a restarted signer's seat was silent for 25 to 32 s at a round trip of 20 ms, and for 2.5 to 6 s on loopback.

**Cause.** A signer starts at the genesis. Its node sent it one handover, and waited for the reply before the next.

**Fix.** Once the signer has taken one, the node sends 256 before it reads the replies. The calls are the same, so a signer of 0.4.0 gains too.

**Not mended.** The signer still verifies every handover at each start, which is the time on loopback. To end that it must keep them on its disk.

**Test.** `b2253_…`, in the command line's `failover`. It fails without the fix.
