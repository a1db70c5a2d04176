# 284. What a run of bad leaders costs beyond its own rounds

2027-01-09.

**The problem.** Under `sabotage` the p99 wait among 1,200 was 16 to 28 s, and [one run](166-the-final-rules-among-1200.md) had nothing final for 22 s. Only one validator had been traced.
So we traced all 201 honest ones of [300 on crowded hosts](283-three-hundred-on-crowded-hosts.md), whose p99 was 10.1 s, and laid out each round.

## What the traces showed

- **Four colluders in a row cost five rounds.** They were all the collectors of the honest round before them. Every honest validator voted for its block at 0.86 s, and gave up at 1.41 s, before a repeat could bring a certificate.
  Nothing was final for 8.8 s, and the lost block's transfers waited for all of it. That happens before one round in 81, so it is just what a p99 sees.
- **A skip waits for the last honest vote.** At this size that came 0.05 to 0.3 s after the median one. But the farthest validators measure a hop of 155 to 180 ms, and one that passes 200 has a deadline of over twice the length.
- **Every vote went to every colluder for the first 32 s.** The round that waits for the chain's first beat lasts five seconds, and counted as held up (L13). No honest validator asked for a hurry, so our guess in 166 was wrong.
- **Most deliveries are the colluders' own.** After those 32 s a validator sent 382 signals in a slot. It got 366 unasked skip votes, entry votes and pleas from 99 colluders, who send them to everyone.
  By scaling, that is 1.2 million deliveries to the honest among 1,200. No rule can stop a peer from sending, so the target of a million cannot be met as it is counted.

## The changes, each by itself

40 simulated validators on shared hosts, 13 of them running `sabotage`, 20 transfers a second for 90 s. These are p50 / p99 in seconds, for seeds 1, 2 and 3.

| | All on `world` | One honest validator 150 ms further away |
|---|---|---|
| Before | 2.8 / 7.4; 4.3 / 13.0; 3.4 / 14.1 | 3.9 / 9.4; 7.4 / over 20; 4.2 / 10.8 |
| A round's own leader collects too | 2.7 / 7.4; 3.8 / 10.9; 3.3 / 10.4 | 3.8 / 9.3; 7.2 / 23.8; 4.2 / 10.8 |
| Nearly a quorum of skip votes is shown to the rest (L16) | 2.9 / 7.4; 4.4 / 13.6; 3.3 / 14.8 | 3.3 / 9.9; 6.4 / 16.7; 3.9 / 9.5 |
| Both | 2.7 / 7.2; 3.9 / 11.4; 3.3 / 10.5 | 3.3 / 8.5; 6.6 / 23.2; 3.9 / 9.5 |

The fifth collector shortens the tail where a seed has such a run, for 4% more deliveries under attack. A steady chain uses hubs, and pays nothing. It also lets a bad leader hide its own certificate when the next four are honest, which is one such round in five.
L16 takes a tenth off the median if someone lags, and gains nothing otherwise. All rows have the first 32 s mended, which was a tenth of the deliveries among 300.

On [real hosts](283-three-hundred-on-crowded-hosts.md), with the other changes too, 300 waited as long as before where they had cores to spare, and half as long where they had not. No gain is shown among 1,200.

## What failed

We tried L16 on all links, and with the twelfth rounded up so that it applied among a few too. With two of seven crashed after shifting partitions, 11 of 1,600 simulated recoveries had been late. The fifth collector made that 7, and L16 made it 2.
But the model `Timed` then found a restart on links of 2 s that took over five slots, and had not before. So L16 is for quick links only, and gives that gain up. It did not mend [B79](B79-a-quick-reboot-on-slow-links.md), as we had hoped.
Its reviewer then found that among four, one early honest vote and the colluder's would skip a round. So the twelfth is rounded down, as in the table, whose rows had L16 on all links.

Pongs could have said who is skipping, with no new message. But colluders are 18 of a sample of 40 in one draw of twelve, and could then end an honest round alone.

## What is left

A bad round takes 1.5 s, and the honest one after it is final 1.9 s later, because a third must fetch the hidden block. Four in a row thus make a wait of 9 s at any size. The target of 8 s needs [bodies off the timer](163-lean-deadlines.md).
With a needed validator far away, honest rounds after a hidden block are still often lost, and strikes then end the lean timers.
