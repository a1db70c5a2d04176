# B40. Five seconds of a quorum's clocks a day ahead stop the chain for a day

**How it shows.** Three of four clocks are a day ahead for five seconds, and are then put right. Nothing is final afterwards. At 1f00fe2 all 110 later transfers were told that they had expired.
A wrong year would stop the chain for a year, and no command helps. One bad time source that a quorum shares is enough.

**Cause.** A voter bounds a block's beat by its own clock alone (`link_to_justify`), and each later block needs a later beat.

**Tried.** Nothing yet. A voter could refuse a block that is further past its parent than it has held that parent, by a monotonic clock, plus a few slots. After a real stall the chain's time would then catch up in steps.
Or a validator could stop signing when its clock jumps ahead of the monotonic one. Neither helps a quorum that starts under the wrong clock.

**Test.** `known_b40_five_seconds_of_clocks_that_are_a_day_ahead_stop_the_chain`, in `lab/tests/lateness.rs`, runs `scenarios/outages/clocks-ahead`.
