# B1090. A payroll that others outbid never raised its fee

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** Other wallets filled the blocks at a fee of 20 after a payroll had begun at 1. It then paid one row in each slot, in a block's last bytes, and neither timed out nor offered more. 3,000 rows would have taken three hours.

**Cause.** The first fix of [B1059](B1059-a-payroll-that-outbid-itself.md) kept the fee if any row had been paid since the last plan. One row in a minute was enough.

**Fix.** That rule is gone, with its timer. Only a failed try raises the fee, and each one does.

**Test.** `b1059_…` in the command line's `journals` has a try fail by losing its nonce. The tester's script has it expire in a real crowd.
