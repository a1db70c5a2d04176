# B2044. A brief cut at a handover left the signer an epoch ahead of its active node

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** A needed seat's active node lost its uplink as it voted to finalize a closing block. It alone had the certificate, and took the signer into the next epoch. The standby took over, and needed that vote again, which the signer could no longer give.

**Cause.** The signer's choice ignored the epoch, and it kept nothing of a handover that it had verified.

**Fix.** The signer gives the closing certificate to an active node that it has left behind. So the chain goes on even if the first node never returns. A signer that has restarted lacks it, and then prefers the node that is in its epoch ([720](720-which-node-the-signer-serves.md)).

**What is left.** If the signer restarts and that node is also gone, the chain waits for the node. An independent test has since shown that. The signer would have to save the certificate before its record enters the epoch.

**Test.** `b2044_…`, in the signer's `remote` and the command line's `failover`. They fail without the fix.
