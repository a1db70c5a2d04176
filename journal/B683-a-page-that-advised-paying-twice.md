# B683. A page advised sending a paid transfer again

**Fixed.** Found by an independent test of the pages in Chromium, by a model.

A follower that was behind said "Send the transfer again soon". Running the same `send` again paid twice.

**Cause.** Pages printed a refusal that was written for a program, which repeats one signed transfer.

**Fix.** Pages say that the node is behind. A transfer's page that has no answer always says not to pay again. Every route can give that refusal, so its own words are now about the request.

**Test.** `b683` in `sdk/test/pages.drill.ts`.
