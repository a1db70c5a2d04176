# B601. Hurrying a waiting payment paid it twice

**How it showed.** A `send` with no id was waiting. The same command with a higher `--fee` waited for its lock, and then made a second payment.

**Cause.** It looked for open tries only once it had the lock, and by then the first command had settled its own.

**Fix.** It looks first. If an equal try has a lower fee, it signs a rival with that nonce without waiting. Each try names its payment's first, so the waiting command takes the rival's receipt for its own. Without that it would have seen another payment in its nonce, and signed anew.
Without the lock, only the wallet's next nonce is signed, and no id while a payroll runs. If the equal command has signed nothing yet, the second refuses.

So two equal commands that run together with different fees are now one payment, unless they have ids or `--again`.

**Test.** `b601_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
