# B685. An old block's proposer led to another validator

**Fixed.** Found by an independent test of the pages in Chromium, by a model.

A newcomer had been given that number.

**Cause.** The link had only the number.

**Fix.** A link to a validator that has left has its key too, wherever it is.

**Test.** `b685` in `sdk/test/pages.drill.ts`.
