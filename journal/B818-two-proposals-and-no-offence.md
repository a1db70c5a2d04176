# B818. Two proposals are no offence if one closes an epoch of version 3

**Open.** Found by a model that read the journal for faults that were left.

**How it shows.** Both verify, and the pair is refused as evidence. Votes are not affected, so neither is the proof of a fork.

**Cause.** A closing header has version 4, and evidence that held one could not be read by clients of version 3. [Entry 111](111-verifying-handovers.md) chose those clients. It ends with that chain's first handover.

**Why it is not mended.** Released validators would distrust a peer that sent them such an offence, and released clients would refuse a file that held one, with any fork in it. A fix must wait for a new version of the wire.

**Test.** `known_b818` in `crates/protocol/tests/seats.rs`.
