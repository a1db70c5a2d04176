# One order, one transfer

*First written on 2027-01-04, in 2331c4d.*

**The problem.** The withdrawal example, run at once for two equal orders, read one nonce twice and signed the same transfer
twice. Both runs got its receipt. It also sent whatever the order file held, and said "paid" whoever the payee was. Its test
killed one run of one order, so it showed that no order is paid twice, and never that no transfer counts twice. `tessel send`
had the first fault too.

| Option | |
|---|---|
| A random tag | The tag is the payee's |
| A random last valid slot | A few bits, so it makes the fault rare and no more |
| A counter of nonces in files | It needs the counter and the order in one transaction. A crash between two files leaves a gap that blocks the wallet |
| A lock | Chosen for `tessel send`. Node.js has none that a crash releases |
| Claim each transfer's id with `link`, which only one process can win | Chosen for the example. A crash wastes a claim, which blocks nothing |

In the example, orders may then be rivals for a nonce. The loser holds a failure proof, and signs anew. That pays one order in
each block, which is why the guide still tells an exchange to use a counter in its database.

**Left open.** Neither knows of another machine with a copy of the key. Only a field for the payer's own reference, in the signed
transfer, would close that.
