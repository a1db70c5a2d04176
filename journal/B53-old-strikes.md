# B53. Old strikes keep a needed starter out for minutes

**How it shows.** Over two thirds are honest and connected on links of 20 ms, and at 1f00fe2 nothing was final for 112 s. The validator that the quorum needs says that it is waiting for nine rounds.
While it was down, colluders helped to skip every round, which built up strikes. They let two blocks be finalized, and went back to skipping as it returned. That takes under a third, and no luck in leaders.

**Cause.** A new head clears the stall (`notice_stall`), and only eight more rounds, or one that outlasts what strikes add, set it again. Until then peers tell a starter that the chain is moving.
With old strikes each of those rounds takes over 10 s. [Entry 78](78-the-round-that-a-resumer-finds.md) says that none of them is lengthened, which holds only if there were no strikes before.

**Tried, at 1f00fe2.** Letting a new head clear the stall only while strikes add no time made the test pass. So did capping at one slot what strikes add to the wait for a stall, as one of [B54](B54-late-with-nobody-byzantine.md)'s trial rules.
Neither was kept. Each counts the chain as stalled for longer, and that is when [an old disk](B02-one-old-disk.md) is trusted.

**Test.** `known_b53_old_strikes_keep_a_needed_starter_out`, in `replica/tests/cluster/starters.rs`.
