# B891. Statements of old epochs are slow with several nodes

**Open.** One of 380 blocks took `tessel history` 37 s from two healthy nodes at 100 ms, and 1 s from one. The SDK took 79 s once, and had not finished after 80 s once.

**Cause.** Each old block is [confirmed with every node](340-clients-and-a-second-past.md) in turn, and nothing is kept when the SDK's turn runs out. No fix has been tried.

**Found by** an independent test of the clients, by a model.
