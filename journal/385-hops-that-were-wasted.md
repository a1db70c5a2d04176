# 385. Hops that were wasted, and two ideas against saboteurs

2027-01-09

**Problem.** Promise 5 failed now and then with nobody lying, and often with a lying third on slow links. A review had proposed four changes. Each was tried here behind a switch, on the same seeds.

## With nobody lying

These are simulations of 4 to 10 validators on links of 1.9 s, with just under a third dead, and one or two needed validators restarted at a random moment. Each cell has the late runs of 200, and then the 90th percentile in seconds. Each row adds to the one above.

| | A kill | A reboot | A kill, with 5% lost |
|---|---|---|---|
| Before | 0, 14.3 | 4, 18.3 | 10, 17.1 |
| Hurried votes are repeated to everyone | 0, 14.3 | 4, 18.3 | 4, 15.7 |
| A hurried validator names its head to a starter | 0, 13.6 | 1, 18.0 | 3, 13.9 |
| An overdue probe is followed sooner ([B1053](B1053-a-lost-probe-put-off-the-next.md)) | Not run | Not run | 0, 14.4 |

Two of those were then narrowed, since they broke the bounds on traffic that the tests hold:

- Repeating every vote to everyone went on through a stall with no quorum. Only the first two repeats now go to everyone, and only among up to 64.
- Heeding up to 32 askers ([B324](B324-a-few-needed-askers.md)) let eight colluders of 25 draw every vote on quick links. It is now seven, as many as a vote has collectors.

**Naming the head** needs no new field and changes nothing in the starter. The proof of resuming never used the stall, only the head that an answer names. The cost is that, on very slow links, a second copy of a key may resume before it has seen its twin's votes.

[B826](B826-late-recoveries-with-no-known-cause.md) turned out to be a leader with a fast clock.

**Not taken: presuming after a reboot.** It would spare a rebooted validator the headers that it missed before it votes ([B275](B275-thousands-of-blocks-behind.md), [B503](B503-many-epochs-behind.md)). But those headers are where an old image finds its own later votes, and the owner wants such a node to catch up before it votes.

**Not taken: skipping once a third have voted to.** One late run that is left has validators that disagree about a deputy, and wait the round out. With that rule, colluders and one early honest vote could end every honest round.

## With a lying third

Ten validators, of which three run `sabotage`, on 60 seeds. Each cell has the runs with a gap of over five slots in the minute after the network settled, and then the median and the longest gap in seconds.

| | `world` | `world`, after partitions | A slow third, after partitions | All links slow |
|---|---|---|---|---|
| Before | 0, 5.7, 11.8 | 0, 5.9, 10.8 | 44, 24.6, 60 | 52, 28.0, 50 |
| The changes above, before they were narrowed | 0, 5.6, 11.5 | 0, 5.6, 9.3 | 39, 23.6, 60 | 52, 28.0, 50 |
| Strikes only in every third round | 0, 5.7, 11.8 | 0, 5.9, 10.8 | 40, 26.7, 60 | 52, 28.0, 50 |
| Leaders in one shuffled order | 0, 3.9, 5.9 | 0, 4.0, 7.1 | 45, 25.3, 60 | 57, 31.8, 48 |

Neither of the last two is kept. Strikes in every third round change nothing that 60 seeds can show. A shuffled order halves the longest gap on quick links, where no run was late anyway, and is no better where runs are late. It would also need a new version of the rules, and gains nothing among 1,200.

So the odds stand: none of 120 minutes on quick links had such a gap, and about three in four on slow links did. These sets are small, and say nothing of [B187](B187-saboteurs-among-1200.md) among 1,200.
