# B2061. Scattered order numbers slowed every old balance, and were saved again and again

**Found by** two independent tests, of the limits and of disks, by a model.

**How it showed.** After two million orders with random numbers, a bystander's old balance took 0.8 to 6.2 s. Each further span of plain transfers added all those numbers to the disk again.

**Cause.** An old leaf needs the hash of its account's numbers. To get that, each saved file held every number, and each request read and hashed all those of its range of accounts.

**Fix.** Of a set of over 16 pieces, a saved file has only the count and the hash. Each span has a *trail:* what such a set was before each block that added to it. [Entry 741](741-trails-of-large-sets.md) has the options.

With 1.2 million such orders, old balances now take 0.03 to 0.08 s, and each saved file is under 0.1 MB.

**What it costs.** 49 bytes for each block in which an account with a large set pays orders. Making a span takes those orders back once, in the background.
Blocks that are in no span yet, or in one of 0.4.0, are still taken back number by number. Files of 0.4.0 keep their size until the folder `statements` is removed.
If a span is lost, and blocks after it are missing too, it cannot be made again where the state has large sets.

**Test.** `b2061_…`, in the store's `settings`. It fails without the fix.
