# B829. Builds with a wire before version 5 cannot be upgraded one by one

**Open.** Found by a model that read the journal for faults that were left.

**How it shows.** Old and new validators do not hear each other, so the chain stands while neither side has two thirds. Builds from bf61214a on are not affected.

**Cause.** A change of the wire needs a release that reads both versions, and none was made for version 5.

**Test.** `known_b829` in `crates/network/tests/intake.rs`.
