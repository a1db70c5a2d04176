# B1321. Pages that misled

**Found by** a model that tried the pages in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| An expired transfer "was not paid, and never will be", though its order had been paid under another id | The node knows of ids, and people think of payments | Expired and replaced transfers have one page, which warns of that. The look-up of a dropped transfer now gives its sender and nonce, for 48 bytes more for each pending one |
| Find repeated "no such transfer" and asked nobody | The last answer was the field's validity, which blocks its form | The form is not validated |
| Those who had finalized an old block had signed "to justify only" | A node keeps one old finalize certificate in 16, and the page took a missing one for an empty one | It says who justified, and that it cannot say more |
| A busy account's rows changed under the pointer | Only the rounds' table held still | Both hold while pointed at, focused, selected or paused |
| The wait was a dash where nobody had paid lately | It came only from that node's payers | It is then estimated as half a beat and the median time to finality, and is marked so |
| An account's rows led to no transfer, and had no time on a phone | A statement has no ids, and a page on plain HTTP has no SHA-256 | The time links to the block and place, and that page leads on |
| Signers' names were only tooltips | | A list under the squares |
| Errors spoke to programs, and "Download the proof" threw while the node was down | | One table has the words for people |

Showing the time in the place of the block's column cut amounts at 320 px, which the test of B686 caught. It has a line of its own.

**Tests.** B1321 in `sdk/test/pages.drill.ts` and in `crates/node/tests/outside.rs`. Seen to fail without the fix.
