# B737. After a lost journal, the queue paid a cancelled order in another spelling

**Found by** an independent test of the fix of B723, by a model.

**How it showed.** An order whose id ended in a carriage return was cancelled. The journal was lost. The order came again with the clean id, and was paid after `reconcile`.

**Cause.** The cancellation's mark on the chain was a hash of the id as it was first spelled.

**Fix.** A new mark names the id's plain form. The batch's entry says so, and older entries keep their meaning. An order that finds a lost mark under its plain form is cancelled with a new mark, which costs a fee. Closing it at once would stop an older journal that went on to pay it from opening.

A mark that an older SDK made is a hash of its spelling. So a queue that has lost marks also looks for some 30 likely spellings of each order's id: with a line's end, a space or a byte-order mark beside it, in full width, and with other dashes or spaces.
An older SDK does not recognize the new mark of such an id, so upgrade all payers of a queue together.

**Left, with no fix.** An older SDK's mark of an id with several oddities at once is found only under that spelling. Take two queues that have lost their journals, and whose wallets show one mark. In the first it cancelled an odd spelling of `w-1`. In the second it was a batch's seal, with a random tag. Each is asked to pay `w-1`.
An id has infinitely many spellings, so some spelling of any id has those 64 bits. Every batch leaves such a mark. So refusing both would refuse every order after any lost journal, and the guide's steps for that could never pay one.

**Test.** Three named B737 in `sdk/test/orders.test.ts`. `known_b737` shows the rest.
