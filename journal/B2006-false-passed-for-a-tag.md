# B2006. Python paid `tag=False` under the tag 0

**Found by** an independent test of faults that other systems have had, by a model.

**How it showed.** `pay(1, to, 500, False)` paid an account that requires tags, under the tag 0. `amount=False` used up the order's number. In the SDK, `taggedAddress` took a float that had lost digits, and so gave another tag.

**Cause.** A `bool` is an integer in Python. The SDK called `String` on whatever it was given.

**Fix.** Every number that Python takes refuses a `bool` with `TypeError`. `Wallet.sign` refuses the nonce of a change of settings, as the SDK does, and a wage has no `order`. The SDK takes only a string, a bigint or an exact integer for a tag, an order's number or an expected amount.

**Test.** `test_b2006_…` in the Python client, and `B2006` in the SDK's `guards`. Each fails without the fix. No test has a wage's `order`.
