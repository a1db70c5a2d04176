# B940. The pages' search sent a pasted secret key to the node

**Fixed.** Found by an independent test of the pages, by a model.

**How it showed.** A wallet's key has 64 hex digits, as a transfer's id does. Pasted into the search box, it went to the node, and into the browser's history.

**Cause.** The search opened the transfer's page at once. [B264](B264-a-key-looked-up-as-a-transfer.md) had mended this only for `tessel receipt`.

**Fix.** The search asks by the first 24 digits, and opens the page only if the node answers with the whole id. A block's hash is compared in the browser.

**Cost.** A search for an id that the node does not know gives a message, and no longer a page that waits for it.

**Test.** The one marked B940, in `sdk/test/pages.drill.ts`.
