# B629. Four small faults of the command line

**How it showed.** `--max-fee 5` sent an earlier try that burned 100. A key in a named pipe hung `send`. A wrong argument gave no JSON. A request with a URL in an `x-` parameter was refused.

**Cause.** Only new tries had their fees checked. The key was opened again to lock it. The parser exited by itself. The guard against secrets saw `://`.

**Fix.** `send` only looks such a try up, and signs a cheaper one with its nonce, and `pay` refuses it. Only a plain file is locked. The parser's errors are printed like any other. A request is exempt from the guard for URLs.

**Test.** Three tests named `b629_…`, in the command line's `journals` and `ambiguous`. They fail with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
