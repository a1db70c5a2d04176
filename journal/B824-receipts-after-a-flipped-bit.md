# B824. After one flipped bit in the log, some receipts got 503

**Open.** Found by the story `any_bit`, in [several runs](109-the-promises-run-by-run.md#a-partial-run-after-16).

**How it showed.** With seed 316120 its check failed 43 times. In run 12 `/health` stayed 200 meanwhile.

**Cause.** Not traced.

**Test.** No expected failure. `blackbox/run any_bit-316120` showed it at bf61214a.
