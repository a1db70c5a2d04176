# B55. One plain restart on slow links stops finality for up to 28 s

**How it shows.** A third are down, links take 1.9 s, and one needed validator is killed and back at once. The others then wait out their timers, in two ways. Each has a story in `blackbox/stress`, and the figures are from 1f00fe2.

| Story | Cause | Late |
|---|---|---|
| `resumed_leader` | It resumes in its own round, which it will not lead, but its pongs say that it can | 27 to 28 s, in 5 of 7 tries |
| `lost_vote` | Its vote is recorded and has not left, and it does not repeat it | Up to 23.9 s, in 8 of 11 tries |

Restarts at a random proposal or vote were late in 2 of 42.

**Tried, at 1f00fe2.** The resumed leader sent its skip vote to everyone, and a silent leader's own skip vote made the others skip. All 7 tries then took 14 to 15 s. That changes the rules and the specification, and is not in.
For the second way, a resumer could send its record's last vote again. That was not tried.

**Test.** `known_b55_one_restart_on_slow_links_can_stop_finality_for_over_five_slots`, in `lab/tests/lateness.rs`, aims a kill at a vote on each of twelve seeds. It prints each outcome and passes either way.
Eight were late when it was written, by up to 5 s. Only the story shows the first way.
