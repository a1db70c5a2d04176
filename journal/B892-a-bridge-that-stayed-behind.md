# B892. In one long soak the bridge stayed behind

**Open.** Two minutes after the last fault, the tokens did not equal the deposits. The contract was at epoch 15, and the chain should have been near 38.

It was seen once, at 7dac21e6, on cores that another soak shared. Nobody has found out whether the relayers were slow or stuck.

**Found by** an independent test of the bridge, by a model.
