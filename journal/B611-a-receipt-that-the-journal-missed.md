# B611. After `tessel receipt`, the next equal order was not paid

**How it showed.** A `send --journal` timed out, and `tessel receipt` showed it paid. The next equal `send` printed that receipt, and exited 0.

**Cause.** `receipt` did not know where the journal was, so the try stayed open.

**Fix.** While such a try is open, a link in the home leads to its journal. `receipt` also takes `--journal`, for another home. The option alone would not have helped anyone who left it out.

**Test.** `b611_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
