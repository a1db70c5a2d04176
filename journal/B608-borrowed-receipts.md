# B608. Rows were called paid by another file's receipts

**How it showed.** Two payrolls with a journal each were signed in one slot, the second by a stale node's nonce. 99 of 100 transfers were the same, and both commands counted them.

**Cause.** A batch claimed only its first transfer in `/tmp`.

**Fix.** A claim now names a wallet, a last valid slot and a range of nonces. `pay` also goes by the latest proof of any of its nodes.
We wanted to take the claims out, and could not: the chain cannot tell whose a transfer is if two commands sign the same bytes. Comparing a receipt's time with the clock would refuse good payments whenever the clock is a second fast.

**Left.** [B706](B706-one-transfer-from-two-machines.md).

**Test.** `b608_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
