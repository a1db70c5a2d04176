# B70. Two devnets that started together could choose the same port

**How it showed.** `tessel devnet` ended before it was live, once in a run of the CLI's tests, whose harness had thrown the reason away.
Of 1,500 devnets, started eight at a time, two ended with `Address already in use`.

**Cause.** A devnet chose ports that were free, wrote its homes, and only then started the nodes that bind them. Another could choose the same in between, or while a node was down.

**Fix.** [Ports are leased](../crates/node/src/ports.rs) in blocks of 16, by a socket that the chooser holds until it ends. A devnet that resumes takes its lease again, and a test that stops one shares it.
A failed test of the CLI now shows what its processes and nodes last wrote. Drills and the black-box check have loopback addresses of their own, and all else binds port 0 and keeps the socket.

**Left.** A devnet that is not running holds no lease. A new one of up to 15 validators takes its block once in 1,375 times, and the old one then cannot resume until that stops, and says which port it lacks.

**Test.** `chains_that_have_not_started_yet_get_different_ports`, in the same file.

**Attacked.** An independent attack resumed a devnet that was founded before there were leases. One in four of those with four validators has a node on a block's first port. The devnet leased that port, and so its own node
could never bind it. Such a block is now left to the node. `keeping_an_address_leaves_it_free_for_its_node` failed before.

**Attacked again,** by reading only. Nothing was found.

**Found by** the tests, of which one failed now and then.
