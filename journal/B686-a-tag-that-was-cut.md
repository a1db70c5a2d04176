# B686. A phone showed part of a tag

**Fixed.** Found by an independent test of the pages in Chromium, by a model.

9007199254740993 read as 90071.

**Cause.** The table scrolled, with no sign of it.

**Fix.** On narrow screens a tag has a line of its own.

**Test.** `b686` in `sdk/test/pages.drill.ts`.
