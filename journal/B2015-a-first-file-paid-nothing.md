# B2015. An account's first file of orders paid nothing at a distance

**Found by** an independent test of the clients, by a model.

**How it showed.** With its node 200 ms away, a file of 20,000 orders had no row paid after 120 s. With one node frozen, 600 refused rows held up ten good ones for minutes.

**Cause.** Only 32 orders could be on their way until one was accepted, and a new account's are all refused at first, for a record's fee. The one that was to buy the record then went to the back of that queue. Those that waited for it gave up after two slots, and each bought it too.

**Fix.** Any first word but an old receipt lifts the brake, and a buyer passes it. Orders wait for their buyer for as long as it is at work. A file's `--timeout` counts from the last row that was paid. [701](701-paying-orders-at-a-distance.md) has the figures.

**Test.** `b2015_…` in the command line's `orders`. It fails without the fix.
