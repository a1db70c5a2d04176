# What Tessel takes from the papers

*First written on 2027-01-04, in c7ba257.*

**The problem.** Finality in about a second, with 1,200 voters, and a proof from signatures alone of who caused any
fork. Each of three lines of work has part of that.

**What was read.** The opening of Buterin and Griffith's *Casper the Friendly Finality Gadget* and an explainer of its
proofs; the abstract, the authors' forum post and third-party notes for D'Amato and Zanolini's *A Simple Single Slot
Finality Protocol for Ethereum* (arXiv 2302.12745); the authors' summary and design notes for *3-Slot Finality* (D'Amato,
Saltini, Tran, Zanolini); and a client's description of 3SF-mini. Only excerpts were to hand, not the full texts, so no
proof here rests on a paper: accountable safety is proved again in `spec/proof`.

## Casper FFG

*Taken:* checkpoints, links from a justified source to a target, and the two offences (a double vote and a surround
vote). Above all, the shape of the proof: the later branch must step on or over the earlier final checkpoint, and the
quorum that took that step overlaps a quorum that vouched for the checkpoint. The evidence is then two certificates,
however long the fork lasted.

*Left:* the gadget's place on top of a separate chain with a fork-choice rule, epochs, changing validator sets and the
inactivity leak. Tessel's blocks only ever extend a justified block. With no quorum it stops, which is what a payments
chain should do: nobody can use a block that is not final.

## Single-slot finality

*Taken:* the second round inside the slot. In plain Casper a checkpoint is final only when the *next* one is justified,
which for us is 4 s later. That protocol has validators acknowledge a justified checkpoint at once, and makes it an offence
to skip one that they acknowledged. The acknowledgment is our finalize vote.

*Changed:* we number a justify vote (2·source, 2·target) and a finalize vote (2·slot, 2·slot + 1). The extra offence then
is an ordinary surround vote. So a signer needs only two high-water marks, its history fits EIP-3076, and a node compares a
new certificate only with its neighbours in one ordered table (see `02-finding-forks.md`).

*Left:* the dynamically available chain, and with it head votes, view merging and phases that wait for the clock.

## Three-slot finality

*Taken:* the warning that a round of votes costs more than other phases, because of aggregation. It is why stewards add
first and check once, and why all honest validators sign the very same bytes.

*Left:* the protocol. It saves a round in each slot by finalizing two slots later, and we are short of time, not of rounds.
Its votes may differ and still count together, so they do not add up to one signature. Its checkpoints are ordered by
two slot numbers, which EIP-3076 cannot express. 3SF-mini defines no offences at all.

## What none of them gave

How a validator comes back from an old disk, what must be on disk before a vote (S7), and how to recover within five slots
when a hop takes half a slot. Those took most of the work, and have entries of their own.
