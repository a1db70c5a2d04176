# B55. One plain restart on slow links stops finality for up to 28 s

**How it shows.** A third are down, links take 1.9 s, and one needed validator is killed and back at once. The others then wait out their timers, in two ways. Each has a story in `blackbox/stress`, and the figures are from 1f00fe2.

| Story | Cause | Late |
|---|---|---|
| `resumed_leader` | It resumes in its own round, which it will not lead, but its pongs say that it can | 27 to 28 s, in 5 of 7 tries |
| `lost_vote` | Its vote is recorded and has not left, and it does not repeat it | Up to 23.9 s, in 8 of 11 tries |

Restarts at a random proposal or vote were late in 2 of 42.

**Fixed in part.** A resumer repeats its record's last votes if they are unanswered. A leader that will not lead sends its skip vote to everyone, and whoever has no block from it then skips at once.
[The hurry](84-the-keep-vote.md) saves hops besides. A reboot is slower than it was, and can be late: that is [B79](B79-a-quick-reboot-on-slow-links.md).

**Still late.** In [run 5](../docs/results/promises.md) of the promises, `resumed_leader` took 24.3, 24.3, 17.1 and 20.1 s. That has not been traced. The same restart was in time on 100 seeds of the simulator,
so no test that CI runs shows it.

**Tests.** `a_vote_that_was_recorded_and_not_sent_costs_under_five_slots`, in `lab/tests/lateness.rs`, aims a kill at a vote on each of twelve seeds. Eight were late before.
The transcripts `l12_taking_up_votes` and `l08_lost_rounds` have the rules.

**Attacked.** The model `Timed` found a third way, of 21.3 s: a leader that restarted repeated its vote for a block that had reached nobody, and waited its round out. It now gives that round up.
The random test of restarts found a repeat of a vote whose source the store had lost, which is no longer made.
