# B26: `withdraw.js` exited 1 after it had paid

**How it showed.** With an order named `2027/01/17` it paid, could not write the receipt, and exited 1, for "not paid yet". It also wrote its receipt over any file of that name, even a key.

**Cause.** Node.js exits 1 for any error that is not caught, and `save` renamed its draft over whatever was there.

**Fix.** The example first checks that it can save, and exits 2 if not. If saving still fails it exits 3, for "paid". `save` replaces only a file of the kind that it writes, in both examples.

**Test.** "the examples order nothing that they cannot save, and replace no file of another kind", in `sdk/test/chain.test.ts`.

**Cost.** One more exit status. The examples' folders must allow hard links, as the journal's already had to.

**Attacked.** An independent attack read each way out of the example, and found none whose status says what is not so.

**Found by** the audit of the clients, at 1f00fe2.
