# B2205. One slow clock all but stops a chain that needs it

**Found by** an independent test of wrong and differing clocks, by a model.

**How it showed.** If the quorum needs a validator whose clock is a second or more slow, the chain all but stops. With one of four dead and another 10 s slow, payers waited for over 20 s. There were 6 to 16 blocks in 30 s, against 142 with right clocks. A clock that was 1 s slow gave 13 for 110, and 0.3 s cost nothing. Version 10 of the rules fared far better.

**Cause.** It is not traced. By reading, a leader dates its block by its own clock, the needed voter waits for its slow one, and the round is lost.

**Open.** Let the timer open any beat that is no further from the head's than the time that has passed, without letting the chain gain on the clocks.
