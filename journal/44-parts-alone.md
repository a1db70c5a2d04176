# Testing the replica's parts alone, and keeping the simulator out of them

*First written on 2027-01-04.*

## Tests of one part

Most parts had been run only inside whole replicas. Now `testing.rs` gives a test a context and a chain on a store in memory, and
each part is tested against the invariant at its top. To see that these tests can fail, 46 faults were planted by hand, one at a
time, at least one for each test. All were caught. Whoever wrote the tests chose the faults, so this is no measure of coverage.

The first test of S3 failed. `Blocks::links` took a parent that was only linked, so its child could be justified before it.
No whole replica gets there, which is why no run found it: a header comes in only with its parent's certificate, and if that one
conflicts, the node halts. But that argument spans three parts. The chain now asks for a justified parent itself.

## What only the simulator needs

| Option | Verdict |
|---|---|
| Make `Task` and `Outcome` public, and move everything to the lab | No. Any host could then make up a job's result |
| Leave it all in place behind a feature | No. A model of costs is still in the way of whoever reads the replica |
| Move the policies to the lab, and put behind a feature only what needs private fields | Chosen |

The lab now has the cost of each job, the sharing of results, and the engine that shares index entries between nodes. The
`simulation` feature has a description of a job, the copying of a result, smaller limits, a store and a signing record in memory, a
write in two halves, and chains with another signature scheme. Cargo joins features across a workspace, so only
`cargo build -p tessel-cli` leaves it off, and CI builds that. It caught a first version, in which loading the state called a function
behind the feature. The fingerprints of 400 seeds were the same before and after.

`Machine::check` stays, since an invariant belongs beside its state. But `Blocks::check` looked at the whole tree after every step, and
took 48% of one long run in which nothing was final. Of a tree of over 36 blocks it now looks at the 12 oldest, the 12 newest, and
12 at a place that moves with the clock. A fault in the middle of a large tree is therefore found later, or not at all if it is brief.
