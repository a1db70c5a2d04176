# B2271. The closing certificate was lost when the signer restarted

**Found by** an independent test of the signer, by a model.

**How it showed.** A needed seat's active node alone got the certificate that closed an epoch, took the signer on, and died. The signer restarted. Nothing was final until that node returned, though the standby was well.

**Cause.** The copy of [B2044](B2044-a-signer-an-epoch-ahead-of-its-node.md) was in the signer's memory, while the record's move to the next epoch was on its disk.

**Fix.** The signer saves the certificate in `data/closing` before the record leaves the epoch, and gives it to an active node that is still there. The record's format and the rules of signing are unchanged. Nodes verify the certificate, so a lost or damaged file only brings the wait back.

**What it costs.** One flush in each epoch. The file is written in place, because a rename needs two, and a node gives its signer little time to answer.

**Test.** `b2271_…`, in the command line's `failover` and the signer's `remote`.
