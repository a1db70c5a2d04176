# B63. With 1,200 processes on one crowded machine, finality takes 36 s to resume as a third return

**How it shows.** `tessel-lab drill scenarios/outages/crowded-stall-1200 --seed 7`, on 32 cores at 1f00fe2, resumed finality after 35.9 s. That is one run. The processors were full, at 0.025 core for each validator,
and those who returned took 28 s to vote at the median. Every transfer was paid. With 600 on 23 cores, `crowded-stall` took 12.6 s.

**Cause.** Not traced. The load is light, so it is not [B50](B50-transfers-make-leaders-deaf.md). [Entry 83](83-overloaded-hosts.md) suspects the starters' questions: each asks everyone, and again each second until it has its answers.
What a start itself costs is another candidate.

**Tried.** With [B54](B54-late-with-nobody-byzantine.md)'s trial rules, the 600 took 17.3 s. The drill has not been run again since B50 was mended.

**Test.** The simulator shares no processors, so only the drill shows the bug. `known_b63_a_third_that_returns_in_a_stall_asks_questions_by_the_square_of_the_size`, in `lab/tests/lateness.rs`, counts the suspect:
360 questions in one slot among 30 validators, and 5,040 among 120.
