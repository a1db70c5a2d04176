# B1162. A statement was paid as a payroll

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** `tessel pay statement.csv`, a slip for `payroll.csv`, repeated every transfer that `tessel history --csv` had listed, and exited 0.

**Cause.** A statement has the columns `id`, `to`, `amount` and `tag`, and all others were ignored.

**Fix.** A header that has `height` and `nonce` is refused. So is a row whose column `from` names another wallet than the payer, since a file for several wallets would be paid whole by each.

**Test.** `b1162_…` in the command line's `ambiguous`.
