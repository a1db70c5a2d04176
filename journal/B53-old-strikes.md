# B53. Old strikes keep a needed starter out for minutes

**How it shows.** Over two thirds are honest and connected on links of 20 ms, and at 1f00fe2 nothing was final for 112 s. The validator that the quorum needs says that it is waiting for nine rounds.
While it was down, colluders helped to skip every round, which built up strikes. They let two blocks be finalized, and went back to skipping as it returned. That takes under a third, and no luck in leaders.

**Cause.** A new head clears the stall (`notice_stall`), and only eight more rounds, or one that outlasts what strikes add, set it again. Until then peers tell a starter that the chain is moving.
With old strikes each of those rounds takes over 10 s. [Entry 78](78-the-round-that-a-resumer-finds.md) says that none of them is lengthened, which holds only if there were no strikes before.

**Fix.** Two slots with no new head are a stall too. That was not done earlier because an old disk was trusted in a stall, which [the keep vote](84-the-keep-vote.md) has made safe.
Capping what strikes add to one round mended this test, and not [B60](B60-honest-peers-in-debt.md)'s seed, where each round stayed just under the cap.

**Test.** `old_strikes_do_not_keep_a_needed_starter_out`, in `replica/tests/cluster/starters.rs`, which required over five slots before.

**Cost.** Colluders who lead for two slots can have a starter resume where it would have rejoined.

**Found by** the audit of halts, at 1f00fe2.
