# B56. A block takes over three slots on links of 1.9 s

**How it shows.** In `scenarios/rounds/links-1900` the slowest block is final 12.4 s after its beat, and three slots are 12 s. The test in `lab/tests/links.rs` holds the three slots from the proposal, and from the beat allows a second more.

**Cause.** A block takes six hops, which is 11.4 s, since each of its two certificates goes through a collector. Its proposal comes up to a second into its beat.

**Fix.** On such links votes go to everyone, in [a hurry](84-the-keep-vote.md). A block then takes five hops, the keep vote's included.

**Test.** `a_block_is_final_within_three_slots_on_the_slowest_links`, in `lab/tests/lateness.rs`, which required over 12 s before.

**Cost.** Three votes to everyone in each round, while the links are that slow.

**Found by** the audit of recoveries, at 1f00fe2.
