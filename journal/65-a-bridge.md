# A bridge to an EVM chain

*First written on 2027-01-05.*

**The problem.** Bridges are among Tessel's intended users, and nothing showed that a contract could afford a receipt of 1,200 validators. The limits were
1.5 million gas for a block and 100,000 for each further deposit in it. [bridge/README.md](../docs/use/bridge.md) has the result, and what it assumes.

Figures are measured on anvil, unless they say "reckoned". Only the chosen options were built.

## Summing the signers' keys

| Option | Gas for a block, with 400 absent |
|---|---|
| All the keys in calldata, checked against a hash | Over 1.8 million for the calldata alone, reckoned |
| The absent keys in calldata, with a Merkle proof | Over 1.5 million at the floor price of EIP-7623, reckoned |
| Keys in storage, and the absent subtracted from the total | 3.4 million to read them, reckoned |
| **Keys as the code of 19 accounts, and the absent subtracted** | **803,000 to 971,000,** and 322,000 with nobody absent |

The bitmap matters by a fifth, since the contract walks each byte up to its last absentee, and pays for each page that has one.

The first version took a whole proof of finality in one transaction. A block may be final only through hundreds of descendants, and its deposits could then never have been paid.
Now an accepted header vouches for its ancestors, so a long proof comes in parts.

## Deploying

Checking the proofs of possession on chain makes enrolling cost 279 million gas, of which storing the keys is a reckoned 31 million. Anyone who trusts the bridge must run `check` anyway, which
tests them too. They stay because a rogue key is the one flaw that a deployer could hide in a genesis that looks right, from everyone who pins its id and checks nothing.

The keys are bound by a chain of hashes in the constructor, and not by an owner who enrolls them. So one transaction's bytes decide everything, and anyone can finish a deployment.
Tying them to the chain's id on chain would need the whole genesis, 230 kB, in one call of SHA-256. That is more than nodes relay in one transaction.

## Paying

| Question | Chosen | Not chosen |
|---|---|---|
| What is paid? | A token that the contract mints, so it calls nobody | The chain's coin from a reserve. That needs a guard against re-entry, a second path for recipients that revert, and someone to fill it |
| What is paid once? | A sender's nonce, as a bit. It stops a rival on another branch too, and a sender's next deposits cost 17,000 less | The transfer's id |
| How does a tag of 64 bits name an address? | It is a hash of the address and the contract, registered first | A counter. After a reorganization the number can be somebody else's, and a mistyped one usually is |

The dearest deposit first cost 102,916. Climbing the tree in assembly gave 100,417. Reading the transfer in assembly too saved only 228, and was undone. A profile then showed 87,400 in
the transaction's own price and in storage, so an event that named the deposit went instead: 99,366. The token's own event and `isPaid` remain.

## Forks

A freeze that comes after the payment saves nothing, so each block waits out a delay. Evidence from nodes is not enough either: colluders can show a branch to the contract and to no
node. Two such certificates need not conflict, and finding the link that does takes a search. So the contract also keeps one hash for each height, and freezes on a second. A watcher then only has to show it the true block.

Requiring a justify certificate as well would not stop 800 colluders, who can sign both for a round far ahead. That assumption is stated, and not mended.

## What the tests found

- Taking each check out in turn showed two gaps in the attacks. No index outside the tree got past the path's length, until a tree of one leaf was tried. And no honest pair of votes was close enough to catch a finalize vote numbered one too high.
- Three checks only improve an error: without them the attack fails further on. The test names them.
- ethers' `wait` can miss a transaction's block, and on a chain that mines on demand it then never returns. It hung a test, and would have hung the relayer. The client now polls for the receipt.
- The simulator's evidence was no use, as its signatures are stand-ins. The test forks a devnet by putting every disk back.
