# B2271. The closing certificate is lost when the signer restarts

**Found by** an independent test of the signer, by a model. **Open.**

**How it shows.** A needed seat's active node alone gets the certificate that closes an epoch, takes the signer on, and dies. The signer restarts. Nothing is final until that node returns, though the standby is well.

**Cause.** The copy of [B2044](B2044-a-signer-an-epoch-ahead-of-its-node.md) is in the signer's memory, while the record's move to the next epoch is on its disk.

**What failed.** In 36d01c95 the signer saved the certificate in a file of its own, and that ended the wait. But the file outlived the signing record.
Another independent test rewound a chain to before its first handover, and made the record anew, as the runbook says. The signer then gave out the dead certificate. Every node halted, and honest validators were convicted. So the change was taken back.

**A lead.** The certificate must live and die with the record, and so belongs in its next format.
