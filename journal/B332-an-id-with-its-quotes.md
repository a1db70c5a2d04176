# B332. An id in quotes after a space was another id

**How it showed.** The row `dev:1, "a", 2500` had the id `"a"`, with its quotes. Once the file was tidied, the id was `a`, which would be paid again.

**Cause.** In CSV a quote counts only at the very start of a cell, and the space was trimmed afterwards.

**Fix.** An id that starts with a quote is refused.

**Test.** The story `typed_payrolls`, which failed before.
