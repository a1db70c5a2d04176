# B47. The guide to forks could not be followed to its end

**Seen.** The guide has operators find the last shared block and found a chain from its state. A halted node shows no header and no balance, and nothing listed the accounts at all.

**Cause.** The API rightly gives no proof after a fork, and no command read a store.

**Fix.** `tessel state` prints the hash of any final block in a stopped node's store, and writes the balances after it as `tessel genesis` reads them. Old snapshots are gone by then, so it takes
the later blocks' transfers back, and checks the result against the header. The guide also had a running node's store copied, which can give a torn copy.

**Test.** `a_halted_nodes_store_gives_the_balances_from_which_a_new_chain_is_founded`, in `crates/cli/tests/user`.

**Cost.** One more command. A fork that is older than every node's bodies needs an archive.

**Attacked.** An independent attack made two real branches of over 300 blocks, each with a payment and a follower of its own, and followed the guide. Both followers halted, halving found the last shared block, and both wrote the same balances,
empty accounts included. The new chain paid a transfer. The guide forgot that a node which took a snapshot since that block lacks the bodies too, and now says so.

**Found by** the audit of the node from outside, at 1f00fe2.
