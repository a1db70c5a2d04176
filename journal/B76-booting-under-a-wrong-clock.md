# B76. A quorum that boots under clocks that are a day ahead stops the chain for a day

**How it shows.** Three of four machines lose power, and come back with clocks a day ahead. They finalize a block of that day, which expires every transfer. Once the clocks are put right, nothing is final for a day.
It is enough that over a third boot so or lie, if the others' clocks are as wrong at that moment, since those take their word. An empty `data` is as good as a boot.

**Cause.** What is left of [B40](B40-clocks-a-day-ahead.md). No timer outlasts a boot, so the validator has only its clock.

**Tried.** `data/clock` covers a restart without a boot. After one, the store and the record bound the time only from below, and a quorum has nobody else to ask: all that it sees is what it would see after a real outage of a day.
To doubt that would leave the chain's time a day behind after every such outage. A mend needs a second source of time, or a rule that lets a chain go on from a beat that is yet to come.

**Test.** `known_b76_a_quorum_that_boots_under_clocks_a_day_ahead_stops_the_chain`, in `lab/tests/clocks.rs`.

**Attacked.** An independent attack confirmed the smaller case: of four validators whose clocks are all a day ahead, one that lies and one that boots are enough.
