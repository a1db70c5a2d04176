# B172. Two more ways to sign a transfer that had expired, on a chain that is ahead

**How it showed.** As [B124](B124-a-transfer-dated-by-a-starting-node.md), with a healthy node: `transfer build` for a wallet that was not funded yet, and a `send` with next to no time left. Each failed with a true proof.

**Cause.** The slot came from a proof of the payer's account. The first wallet has none. The second command gave up on a second proof, although it had just verified one for the nonce.

**Fix.** Without a proof, `transfer build` verifies the node's latest block, and takes its slot. `Nodes::next_nonce` returns the slot with the nonce.

**Test.** `both_ways_to_pay_work_on_a_chain_that_is_a_day_ahead`, in the CLI's `clocks`, now has both.

**Cost.** Such a `build` fetches one block. `send` asks once less. `Nodes::next_nonce` has another return type.

**Left.** With `--nonce`, `send` still waits only half of `--timeout` for the slot, as B124 says.

**Attacked.** An independent tester's rerun held. By reading, `build` still goes by the clock if the node cannot give its latest block.

**Found by** an independent tester of the clients and the bridge.
