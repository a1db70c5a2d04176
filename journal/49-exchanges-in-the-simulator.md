# Followers and feeds in the simulator

## The problem

A fork that only a follower or a client of the feed saw convicted nobody. No random scenario could have shown it, since the simulator had
neither, and the checker asked for evidence only when honest validators had reported conflicting blocks.

## How to forge the private branch

| Option | Verdict |
|---|---|
| A third, who time a partition and keep their finalize votes, as the audit did | Not taken. It is a script for one set of liveness rules. `crates/node/tests/private_fork.rs` has that fork, made by hand |
| Twins | Kept: exchanges are added to a quarter of those forks. But validators see both sides there, and find it themselves |
| A quorum of keys rewrites final public headers with another parent and no body | Taken. It needs no honest vote, and never asks who may propose or when |

An exchange sees two certificates with a third in common either way. The seed says how many public blocks are left out, how many private ones
are final only through a descendant, and when the branch stops. An exchange may at first reach only colluders, since a follower that also
polls an honest node can find the conflict before it has credited anything.

Every private block has the slot of a public one. A branch in slots of its own comes only from twins that take turns.

## What is production code

The follower's replica, `FeedReader`, `serve`, the rule for withholding a status, and the making of a feed's block. HTTP is not, and nor is
`Feed`'s loop around the reader: which node to ask, the lookout and the handing-in. The tests on real processes cover those.

## What it found

A halted validator still answered requests for proposals, its own among them, which the checker counts as going on. It no longer does.

A feed that a colluder serves on time never asks an honest node for a block, only for evidence, which none has. It has not seen both sides,
so the checker owes it nothing until the colluder stops. Nor can a feed prove a fork through a node that has pruned the heights in question.

In seeds 7,400,000 to 7,404,999, followers held proof of a fork 272 times and feeds built it 81 times, 15 of them by a search. None broke a promise.
`cargo xtask planted "lab: losing"` shows the checker failing when nodes drop the evidence, and when a feed keeps no certificate.
