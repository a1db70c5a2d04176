# B900. A signed order that had become void paid its deposit

**Fixed.** Found by an independent test of the operator's tools, by a model.

**How it showed.** A join was signed offline, and its name was then taken. `validator submit` paid 1,000,021 into the escrow, and the order was refused.

**Cause.** Only drafting tried an order by the chain's rules.

**Fix.** `submit` tries it too, unless the deposit is paid already. An order that becomes void in the second between the two steps still leaves the deposit in the escrow, for `withdraw`.

**Test.** `validators_join_rotate_and_leave_…` in `cli/tests/user/seats.rs`, seen to fail without the fix.
