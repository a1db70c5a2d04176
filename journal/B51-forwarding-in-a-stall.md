# B51. After a stall, the nodes' own forwarding kept finality stopped

**Seen.** 31 validators on two cores stalled for a minute at 3,000 transfers a second. Then the clients fell silent and the missing third returned, and nothing was final for over 85 s.

**Cause.** A node may forward again as many transfers as its clients sent in one round, and that shrank only with final blocks. A stall is one long round, so each node sent its whole backlog to each leader,
until one survived it. A leader that took an absent one's place was sent all of the round as well. [B50](B50-transfers-make-leaders-deaf.md) did the rest.

**Fix.** What clients sent counts a slot at a time. It shrinks by a quarter with each slot of a long round, and by half with each round beyond the second since a block was final.
Once a round has lasted a slot, a new leader is sent no more than the allowance of what has piled up, whether that went to other leaders or to nobody.

**Tests.** `what_a_leader_is_sent_after_a_stall_does_not_grow_with_the_backlog` and `a_burst_is_sent_again_whole_after_one_lost_round_but_not_after_each_of_many`, in `ledger/tests/ledger/forwarding.rs`.

In one run of the story `backlog`, the longest time with nothing final was 6.5 s. Those two cores had paid 118,000 transfers when it ended, 90 s after the return, and the rest still waited.

**Cost.** A wallet that sends one burst into a stall, and nothing after, starts again from its node's share, which doubles as it is paid.

**Attacked.** An independent attack let the story go on, twice. The cap did not starve the backlog: it drained 131 and 152 s after the return, with no client asking again. The two cores were the limit, since each
transfer is executed 31 times on them. In the first run 15,717 stayed unpaid, all of them at or behind 284 nonces that no node had answered for. The story now has its clients ask again after 180 s,
and wants everything settled, which held in the second run. The longest times with nothing final were 8.0 s, and 13.3 s with other work on the same cores.

**Found by** the check of the promises, at 1f00fe2.
