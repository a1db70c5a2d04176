# B704. `send --again` paid a refused try as well

**How it showed.** After a refused `send`, one with `--again` made two payments.

**Cause.** It settled the earlier try by submitting it.

**Fix.** Another command's try that could still be paid is only looked up. If no node has it, the new one takes its nonce.

**Test.** `b704_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** a model that read the code.
