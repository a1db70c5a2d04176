# A thousand mutants in one build

**The problem.** [Only `crates/consensus` had been mutated](62-one-function.md#mutants), by hand, and the rules had changed since. Nobody knew how much of the signer or the replica the spec holds.

| Option | Why not, or why |
|---|---|
| cargo-mutants as it is | A change to `protocol` rebuilds the replica and the lab. Not tried: a build of the lab took minutes of processor, and there are 1,156 changes |
| A sample | It gives a share, but not the survivors |
| **Its list, woven into one build** | Each function gets a copy of its body for each mutant, behind a switch. The compiler's errors say which to take out. Constants cannot be switched, so 16 mutants are not tried |

The switch also says which functions a program reaches, so a check or test that cannot see a mutant is not run. And the simulator is deterministic, so TLC runs only where a trace has changed, and only 2,500 lines past
the change. That can miss a rejection, so the spec's share is a lower bound. So is the tests': each mutant got ten seconds of them, the quickest first, and none on real processes.

| Caught | Mutants at first | By the spec | With the tests | Mutants now | By the spec | With the tests |
|---|---:|---:|---:|---:|---:|---:|
| Consensus | | | | 438 | 437 | 437 |
| Signer | 106 | 75 | 101 | 106 | 78 | 104 |
| Protocol | 204 | 151 | 188 | 202 | 170 | 200 |
| Replica | 183 | 97 | 129 | 185 | 97 | 183 |

The later run kept what the first had caught, and did not hold the replica's mutants to the spec again. A program that fails or hangs under a mutant counts as caught, since the check then fails:
that is 17 of the consensus's, 56 of the protocol's and 4 of the replica's. It is also how the signer's 74 show, which fail to follow a behaviour or to run at all.

**What the first run showed.**

- Nothing quick tested a header's form. `Header::is_well_formed` could return true. [Headers.tla](../spec/Headers.tla) now says what it is, and is compared with it.
- No test failed if a header's copy of its parent's certificate went unverified, if a failed disk did not stop the signer's caller, or if a halted validator went on acting. Twenty-one tests were added for such edges.
- Before that run, a node that never finalized passed replay. Replay now requires that what can be justified or final is so by the next poll.

The spec says nothing of which blocks are dropped, pruned or fetched, of where transfers go, or of the interchange format. That is most of what it misses. No mutant showed a fault in the code as it is.

## Events from the work itself

Three events were the node's word. `recorded` was written once the signer had returned, so a signer that never synced passed. `synced` listed what waited for a write, and not what was in it.
`executed` named a parent, and no state. Each now comes from the thing itself, and has a planted bug that replay catches. The host's sync of the store is still believed until a restart finds less.

## A bug for every named condition

45 of 78 named conditions had none. Most cannot be the first to break in a real run, since an earlier one guards them, so a planted bug would never reach them. [Refusals.tla](../spec/checks/Refusals.tla) gives each a false
trace of a few lines, made by hand. That shows that the condition can refuse, and not that the code could ever meet it.
