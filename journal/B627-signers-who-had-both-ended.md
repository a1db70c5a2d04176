# B627. Two signers ended, and left no signed transfer

**How it showed.** A folder was copied one file at a time. The waiting holder answered the commitment, and ended before the other's response came.

**Cause.** A signer looked for the responses once, and a second run was refused.

**Fix.** A holder whose response is in the folder may run again. That makes no nonce and no response, and only puts the parts together.

**Test.** `b627_…`, in the command line's `shares`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
