# B1061. A lone founder that lost its disk began a second chain

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One validator founded a chain, and three joined it. In the first week the founder's machine died, and its key went to a new one with `tessel init --address`. Within a second that node finalized another block 1. It denied paid transfers, and gave receipts that the true chain lacked.

**Cause.** [A late founder](B193-late-founders.md) begins once every other founder has answered, and here there was none. It [listens for later validators](B1050-images-of-a-smaller-set.md), but they called the old address.

**Fix.** `init` takes a lone founder for a late one only while nothing says that the chain may have gone on: neither an hour nor the first epoch is over, and there is no `--address` and no `--follow`. Otherwise it has no record, and catches up or waits.

**What failed.** At first only the epoch counted. A second tester shortened the epochs by a vote, and forked the chain on its first day. Within the first hour that still works, if the new machine's address is put in `peers.txt` and nobody reaches it. That cannot be told from a late launch, and stays under B811.

**Cost.** A lone founder who is really that late must run `tessel signer init --accept-risk`, or make a new genesis.

**Rejected.** The same rule for several founders would stop launches that the manual allows, since each may name the others as upstreams. They do ask each other, so that case takes the loss of every founder's disk, and stays under [B811](B811-a-young-chain-begins-anew.md).

**Test.** `b1061_` in the command line's `founding`.
