# B2044. A brief cut at a handover left the signer an epoch ahead of its active node

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** A needed seat's active node lost its uplink as it voted to finalize a closing block. It alone had the certificate, and took the signer into the next epoch. The standby took over, and needed that vote again, which the signer could no longer give.

**Cause.** The signer's choice ignored the epoch, and it kept nothing of a handover that it had verified.

**Fix.** The signer gives the closing certificate to an active node that it has left behind. So the chain goes on even if the first node never returns. It also prefers the node that is in its epoch ([720](720-which-node-the-signer-serves.md)).

**Later.** A restart of the signer lost the certificate, until [B2271](B2271-the-closing-certificate-died-with-the-signer.md).

**Test.** `b2044_…`, in the signer's `remote` and the command line's `failover`. They fail without the fix.
