# B56. A block takes over three slots on links of 1.9 s

**How it shows.** In `scenarios/rounds/links-1900` the slowest block is final 12.4 s after its beat, and three slots are 12 s. The test in `lab/tests/links.rs` holds the three slots from the proposal, and from the beat allows a second more.

**Cause.** A block takes six hops, which is 11.4 s, since each of its two certificates goes through a collector. Its proposal comes up to a second into its beat.

**Tried, at 1f00fe2.** With every vote sent to everyone it takes four hops, and the slowest took 8.6 s. That was not kept, for its cost among 1,200: see [B54](B54-late-with-nobody-byzantine.md).

**Test.** `known_b56_a_block_takes_over_three_slots_on_the_slowest_links`, in `lab/tests/lateness.rs`. Each of four seeds gave 12.4 to 12.5 s.
