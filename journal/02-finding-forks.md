# Finding a fork without searching for it

*First written on 2027-01-04, in c7ba257.*

**The problem.** After 300 slots of partition, with restarts and pruning, a node must find two conflicting certificates
among those of both branches, with no help from the culprits.

**Options,** weighed on paper:

1. Keep every vote, and compare each new one with all its signer's earlier ones. That is 2,400 signatures a slot, and
   only stewards ever see them.
2. A protocol of its own: on seeing a foreign final checkpoint, bisect the two chains for the point where they part,
   and fetch the links there. It takes several round trips, and is code that runs only in a disaster.
3. Put every verified certificate through one check, wherever it came from.

**Chosen: the third,** because of a small fact. Order certificates by their target number (S5). If no two conflict, their
source numbers are in order as well. A newcomer that conflicts with any of them therefore conflicts with its predecessor,
its successor, or the one with its own number. Three look-ups replace the search (`crates/replica/src/chain/certificates.rs`).

The other half is getting the right certificate to the node, and ordinary catching up does it. The side that is behind sees a
higher finalize certificate, and asks for the final headers *after its own final slot*. (By slot: a height means nothing
across a fork.) The first link in the answer either starts at that slot, from another block, which makes a double vote, or
jumps over it, which surrounds the asker's own finalize certificate. So a fork is found in one round trip, by code that
runs every day, and the finder spreads the offence.

**That was not enough.** The property test (`crates/replica/tests/forks`) starts two real nodes on random conflicting histories, with
everyone else down. Its eighth case left one without evidence: the finder had told 16 peers at random, and the other kept asking
peers that were down. Now a node that halts tells everyone, and then any peer that it hears carrying on, and a node that learns of a
later final block from a roll call asks that very peer (48f43b5). 3,000 cases then passed.

**The cost.** Headers and certificates can never be pruned, and a node that takes a snapshot still fetches and checks every
header before it. Starting from a checkpoint that the operator trusts, and filling in the headers afterwards, is not built.
