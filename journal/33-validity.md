# Validity, and what an uncertified block may cost

*First written on 2027-01-04, in 8e89837.*

**The problem.** In finding 1 of the first audits, one validator had a header with no body accepted for the state of an earlier
draft. A job's result was matched to its purpose by slot and proposer, on the strength of a comment about another crate. The proposer's
own path matched results in the same way, by slot, parent and size. Findings 2, 12 and 13 had one cause among them too: what any
steward can make up shared a counter, or a place, with what a quorum had certified.

**Why the tests missed it.** No adversary previewed at all. The simulator finished each node's jobs in the order given, and above 32
validators it shared their results by the header's hash, which assumes the very property that was broken. The checker compared
balances with the receipts, and never read a stored body. The spec takes `Execute` on trust.

## Validity

| Option | Verdict |
|---|---|
| Add the parent and the parts to the job's key | Mends this bug, and leaves the next one to the same kind of comment |
| Stop executing ahead | Simplest. It gives back what [spreading ahead](25-spreading-ahead.md) gained, and a checkpoint every second needs that |
| Execute again once the header is there | The same cost, twice the work |
| **An execution carries its own inputs** | Chosen. It costs a hash of the parent's header and a comparison of at most eight names |

A `Part` holds bytes and the commitment computed from them. An `Execution` starts only from a state that the parent's header commits
to, and takes only `Part`s. `Finished::validate` compares parent, slot, parts and outcome with the header, and is the only constructor
of `Valid`. The proposer's own block goes through it too, and so does a body read back from the disk. The bookkeeping around it can
still waste work, and cannot change an answer. The simulator's shared jobs are keyed by the same inputs.

## Uncertified blocks

| What a steward could do | Now |
|---|---|
| Fill the backlog that pauses fetching (2, 13) | Only justified blocks that wait for a worker count. That number falls whatever peers do |
| Replace the preview of another slot (12) | One preview for each slot. Only that on the head is executed |
| Have its block relayed before the first steward has spoken | Stewards after the first are heard from T − 2.25 s. No block is taken in for a slot below the highest justified one |
| Add its 2 MB to those of four colluders, worst rank first | When a better steward names a block, the worse ones' unchecked bodies are dropped |
| Queue seconds of signature checks ahead of the leader's block | One job at a time works on uncertified full blocks, newest slot first, and only on a block that could get a vote |
| Take over a slot's repair with a header on an old parent | Such a header is kept for evidence only |
| Send whole parts unasked, and hold the four places for checking them | Whole parts are taken once from the proposer, and once for each request |
| Ask for small answers without end (9) | Each peer has a number of each kind of answer in a slot. Whole parts go in the lowest lane |
| Pin a padded message behind a vote (11) | Only the vote and its share are kept |

A job cannot be interrupted, so an honest leader's block can still wait for one hostile block's check, about half a second, on a node
with a single worker. A Byzantine leader still owns its slot.

**A wrong guess.** The tree's first invariant said that no block before the root is marked as kept. It failed in 547 of 1,500 scenarios:
a block is marked when it is reported, and by then the root may have moved on. That is harmless, and the invariant was dropped.
