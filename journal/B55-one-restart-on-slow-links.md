# B55. One plain restart on slow links stopped finality for up to 28 s

**How it showed.** A third are down, links take 1.9 s, and one needed validator is killed and back at once. The others then wait out their timers, in two ways. Each has a story in `blackbox/stress`, and the figures are from 1f00fe2.

| Story | Cause | Late |
|---|---|---|
| `resumed_leader` | It resumes in its own round, which it will not lead, but its pongs say that it can | 27 to 28 s, in 5 of 7 tries |
| `lost_vote` | Its vote is recorded and has not left, and it does not repeat it | Up to 23.9 s, in 8 of 11 tries |

Restarts at a random proposal or vote were late in 2 of 42.

**Fix.** A resumer repeats its record's last votes if they are unanswered. A leader that will not lead sends its skip vote to everyone, and whoever has no block from it then skips at once.
[The hurry](84-the-keep-vote.md) saves hops besides. A reboot can still be late: that is [B79](B79-a-quick-reboot-on-slow-links.md).

**Still late, and mended.** In [run 5](109-the-promises-run-by-run.md) of the promises, `resumed_leader` took 24.3, 24.3, 17.1 and 20.1 s. A trace showed two causes, which the simulator then had too.
The resumer's floor barred it from finalizing the block that it had just voted for, so the chain waited for a skip and another block. And a certificate that had come late by chance had made the leaders wary for 16 rounds, which adds three hops after a skip.
Now it finalizes that block, and only a block that passes over a certificate makes anyone wary. Twelve such restarts among wary validators then took 11.6 s at most, where ten had been late.
The cost is a little cover: if a mirror has missed a run [unnoticed](B01-a-third-of-old-disks.md), that finalize vote is no longer barred.

**Tests.** `a_vote_that_was_recorded_and_not_sent_costs_under_five_slots`, in `lab/tests/lateness.rs`, aims a kill at a vote on each of twelve seeds. Eight were late before.
`the_next_leader_that_restarts_just_after_its_vote_costs_under_four_slots` has the other story.
The transcripts `l12_taking_up_votes` and `l08_lost_rounds` have the rules.

**Attacked.** The model `Timed` found a third way, of 21.3 s: a leader that restarted repeated its vote for a block that had reached nobody, and waited its round out. It now gives that round up.
The random test of restarts found a repeat of a vote whose source the store had lost, which is no longer made.

**Found by** the check of the promises, at 1f00fe2.
