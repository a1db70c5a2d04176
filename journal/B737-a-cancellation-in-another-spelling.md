# B737. After a lost journal, the queue paid a cancelled order in another spelling

**Found by** an independent test of the fix of B723, by a model.

**How it showed.** An order whose id ended in a carriage return was cancelled. The journal was lost. The order came again with the clean id, and was paid after `reconcile`.

**Cause.** The cancellation's mark on the chain was a hash of the id as it was first spelled.

**Fix.** A new mark names the id's plain form. The batch's entry says so, and older entries keep their meaning. An order that finds a lost mark under its plain form is cancelled with a new mark, which costs a fee. Closing it at once would stop an older journal that went on to pay it from opening.

**What is left.** A mark that an older SDK made is a hash of its spelling, and is found only under that one. An older SDK does not recognize the new mark of such an id, so upgrade all payers of a queue together.

**Test.** Two named B737 in `sdk/test/orders.test.ts`. The first was seen to fail without the fix. The second guards older journals.
