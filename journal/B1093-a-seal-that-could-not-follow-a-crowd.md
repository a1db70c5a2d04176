# B1093. In a crowd, a queue with nothing to spare paid nothing

**Fixed.** Found by an independent test of the SDK, by a model.

**How it showed.** Others filled the blocks at a fee of 20. A wallet that covered 100 orders at the least fee paid none, could cancel none, and said `untaken` where it lacked funds.

**Cause.** A batch commits the whole balance. Only its seal can end it, and that could take its orders' money for a rise of the least fee, but not for a crowd.

**Fix.** The seal may take it for both. The next batch then leaves out the last orders, names them as `funds`, and has their money for fees.

**Not taken.** Orders do not take later orders' money, so such a wallet pays slowly until it is funded. A large batch raises the going fee by itself, and would then burn what its last orders need.

**Test.** B1093 in `sdk/test/orders.test.ts`.
