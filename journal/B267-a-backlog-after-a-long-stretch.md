# B267: a backlog that is paid slowly after a long stretch without finality

**Open, and new since af2bef64,** where the same story held. `unfinalized` loses finalize votes for two minutes at 1,000 transfers a second, and then restarts everyone.
With seed 878700 at 8316f049, finality resumed within a second. But 38,391 transfers had neither a receipt nor a failure proof 122 s later. No answer was wrong.

One node's log shows five blocks a second throughout, all empty for 80 s, and then with 10 to 300 transfers a second. So leaders did not rest, and their pools held transfers that they could not pay.
The suspects are gaps in nonces that clients or the new forwarding fill too slowly, and clients that wait for receipts of what was already paid. Nothing has been traced or tried.

**Test.** `blackbox/run unfinalized-878700` failed in its one play. There is no expected failure in CI.
