# 86. Listening after a reboot

2027-01-08.

**The problem.** [B1](B01-a-third-of-old-disks.md) was written off as impossible to mend: a third of exact images, with those who were away, look just like a quorum after a power cut.
That proof needs everyone who knows better to be out of reach. An outside test showed that the chain also forked with all seven validators up and connected, because a start ended at the first
quorum of answers, 0.04 s in. One answer from a *witness* stops the images, since it carries their own signatures, and it lost the race.

**The options.**

| Option | Witness 1.9 s away | 8 s late | What it costs |
|---|---|---|---|
| Go on at the first quorum | Forks | Forks | |
| Wait for everyone | Safe | Safe | One dead validator stops the chain for good after a power cut. Among 1,200 someone is always dead |
| One slot from its own start | Safe | Forks | 3 s on quick links. It also fails after a partition: the slot has passed long before the quorum and the witness come into reach together |
| A time that goes by the measured hop (L10) | | | Not built. A probe that nobody answers counts with its age, so an early starter takes the links for slow and waits least. And the hop is the median's, while promise 5 depends on the slowest that the quorum needs |
| **A time from the question that the quorum answered, less its round trips** | Safe | Safe | Below |

A question's nonce is now a random number plus the milliseconds since the start, so each answer says how long it took with no new field. The one new word on the wire is `Rebooted`, a kind of `Stalled`.
The *longest* round trip counts, so a liar can only shorten the wait. That is the right side to fail on: liars and images under a third are safe with no wait at all.

A starter with a mirror listens too if a third say that they have rebooted. Otherwise those who were only restarted took the images' word, and gave old balances.

**How long.** The first guess was three slots. The simulator's test of a power cut beside five stalling colluders of 16 then broke promise 5. These are 100 seeds each, on `world`:

| | Median | Over five slots | Longest |
|---|---|---|---|
| bc055182 | 1.1 s | 0 | 9.0 s |
| 12 s of listening | 13.1 s | 9 | 29.4 s |
| And a round that it held up by listening is not overdue | 12.7 s | 2 | 20.7 s |
| And 11 s | 11.7 s | 0 | 19.9 s |

The second row was a surprise: the wait itself made the first round overdue, which costs six strikes (L11), so each bad leader after it took twice as long. 11 s leaves 9 s for bad leaders, and still hears a witness that starts
8 s late and is asked a second after that. The margin beside a Byzantine third is gone, though: a longer run of bad leaders after a power cut of all will be late, as [B61](B61-colluders-on-slow-links.md).

**On real processes,** seven validators on a busy machine. Three come back as images of ten seconds before.

| The two witnesses | bc055182: forks; old balances, of 4 | Now, of 20: forks, conflicting votes or old balances |
|---|---|---|
| Reboot with the rest, 0.2 s away | 0; 3 | 0 |
| 1.0 s away | 3; 4 | 0 |
| 1.9 s away | 4; 4 | 0 |
| Start 3 s later | 4; 4 | 0 |
| Start 8 s later | 4; 4 | 0 |

In all 100 runs the images gave up their records. The chain then needs them, and waits for their operators ([B62](B62-a-third-of-empty-disks.md)).

The cost, when two of seven are down and the other five reboot with sound disks. From the start to the next final block, ten times each, old and new side by side:

| Links, each way | bc055182 | Now |
|---|---|---|
| 10 ms | 0.6 to 1.8 s | 11.5 to 12.5 s |
| 0.5 s | 1.6 to 7.2 s | 8.6 to 14.2 s |
| 1.0 s | 3.1 to 9.9 s | 8.1 to 12.2 s |
| 1.9 s | 5.8 to 16.8 s | 6.0 to 16.8 s |

Nothing is lost if everyone answers, or after a plain restart. One validator that reboots on a live chain answers clients 4 s later than before, if anyone is down.

**A new chain does not listen.** With no certificate, and a clock before the end of the first slot, nobody can know better. Without that, one absent founder would cost every new chain 11 s.
It reads a clock, so images from before the first vote under a clock that is set before the genesis get no protection from listening.

**Attacked.** A tester who had not read this page tried 300 random stories of images among 4 to 16 validators, and 600 fresh seeds of `explore --images`. Three faults came of it, each mended with a transcript.

| What was done | What happened | Now |
|---|---|---|
| The images boot a minute behind, and their clocks are put right half a second later | Conflicting votes in 10 of 10 seeds, with both witnesses up. The timers took the step for time that had passed | The rules are told of the step, and leave it out |
| After a power cut of all, the quick peers answer and then die, so the chain needs those on links of 1.7 s | Late in 23 of 24 runs, against 5 at bc055182. Only the first quorum's round trips had counted | All answers count |
| A peer is frozen for 3 s, and answers its oldest question first | That looked like a slow link, and cut the wait to 4 s | Each peer's quickest answer counts |

**What is left.** No witness is heard within the time; or a peer on a slow link, or a liar, cuts the time to one slot; or the only witnesses are followers, whom validators do not ask.
The models leave timers to the adversary, so they show that listening harms no proof, and `Timed.tla` that it fits five slots. That it stops the fork is shown only by the simulator and the runs above.
