# B767. Four small untruths in the pages

**Fixed.** Found by an independent test of the pages in Chromium, by a model.

A proof was older than the page said. A hurried payment's first id said only "nonce used". Votes stayed green in a stall. A leaver lost its name in the rounds and the search.

**Cause.** The proof is kept while the balance stays, the votes had their own idea of a stall, and names came from the present epoch.

**Fix.** The proof names its block, the id's page says where to look, the votes follow the banner, and names come from the round's epoch.

**Left.** The node does not keep a replaced transfer, so its page cannot link to the one that paid.

**Test.** The three with `b767` in `sdk/test/pages.drill.ts`.
