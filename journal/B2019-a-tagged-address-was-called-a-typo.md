# B2019. A good address with a tag was called a typing mistake

**Found by** an independent test of faults that other systems have had, by a model.

**How it showed.** The API and Python's `balance` and `deposits` blamed the checksum of a correct `tslt1…` address. The pages said that it was no address.

**Cause.** Reading a plain address had one error.

**Fix.** The error says that the address carries a tag, and Python names the tag and the plain address. They still refuse it, since a program would take a whole account's balance or deposits for that tag's. The pages show the whole account, and say so.

**Test.** `b2019_…` in the protocol's `settings`, in Python, and in the SDK's `pages.drill`. Each fails without the fix.
