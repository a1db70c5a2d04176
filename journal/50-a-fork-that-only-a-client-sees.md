# A fork that only a client sees

*First written on 2027-01-05.*

## The problem

An audit of 4ad34a8 had two of six validators finalize a deposit in private, and show it to one exchange. On real nodes, the exchange's follower
halted with 2 culprits, and 60 slots later all four honest validators ran on with none and had paid the same nonce again. The SDK's feed
credited the deposit, took 44 honest answers for lies, and threw away the only honest copy of the finalize certificate.

Both are now in `crates/node/tests/private_fork.rs`, with the Rust feed and a follower that restarts. In each, every validator halts and names both colluders.

## What a cursor keeps

| Option | Why not, or why |
|---|---|
| Every certificate since the genesis | It grows without end, in a value that is saved with each block |
| The last block's link and finalize certificate | A block that is final through a descendant has no finalize certificate |
| **The two certificates of the block that finalized it** | Chosen. Every credited block is an ancestor of that one, so a branch that reverts any of them and passes it has a link that conflicts with one of the two |

The block that shows the fork need not hold that link, since heights and slots drift apart on two branches. So the reader bisects the node's chain.
With the cursor at height 500 and the link at 72, that takes at most 10 blocks. Only a quorum's signatures start a search, so no lone node can stop a feed or make it search.

**A wrong guess.** We first searched only at the earlier of the two finalizations, as the safety proof does. But if the honest branch is the earlier, the link
is on the private one, whose holders need not serve it. So the reader tries both at every node, and the living branch alone suffices once it has passed
the other. A test tries every pair of branches over five slots.

**What it does not find.** A fork that no listed node shows, and one whose link every listed node has pruned: the feed then stops with no evidence, and says so.
A node's proof may also run through a later descendant than the next node's does. The cursor then forgets the later one, on which nothing credited rests.

## Handing it in

`POST /v1/evidence` checks the file's form without a signature, drops what the node knows, and verifies the rest one offence to a turn, a fork first.
So a false file costs its sender the parsing and one offence beyond its true ones, and true news is bounded by the number of validators.

A follower's replica already sent the fork to everyone, and to any peer whose status was not `halted`. The link to upstreams dropped it. Carrying it was enough for the
audit's case, but an upstream that is starting sends no status, and one that is distrusted is not asked. So a halted follower sends the fork in
every slot to each upstream that has not said that it has halted.

## The audit's two suspicions

- **A chunk from the other branch was taken for a lie.** True: a follower distrusted its only peer, and was stuck. A chunk now names its block, and one of another block counts as no answer.
- **`/v1/sync` gives no status while a node starts or catches up.** True, and left so, since that answer also tells a follower that it is current. It delays
  the finding of a fork only for as long as that upstream takes no transfers, and no longer delays the handing in.

## The three findings left open in [entry 46](46-audits.md)

| Finding | Before | The mend |
|---|---|---|
| A node freezes the SDK | An answer of 30 MB with long field names blocked it for 7.0 s, and one with many names for 6.6 s | Names are bounded before parsing: 16 and 53 ms. Evidence is cut off at 4 MiB, where the worst answer that we found takes 0.16 s, and a node rests for eight times as long as its evidence took. Other answers may still be 32 MiB, and 30 MB of hex took 2 s to refuse |
| A `Pipeline` copies a long proof for each transfer | 1.5 GB, by the audit | Receipts share it. Building each receipt only when it is asked for would not have helped a caller who holds them all |
| A feed yields pages before it has asked every node | One node was asked in a slot | All are asked at once, and no block is yielded until those long unasked have answered or timed out. A node that hangs costs 10 s at each start |

The Rust feed now takes several nodes and asks them for evidence likewise. It has no pacer, so a node that brings one old block every three slots can hold it back.
