# B85. On overloaded hosts, validators took the links for slow and sent their votes to everyone

**How it showed.** `crowded-stall-1200` at fa403f5, seed 7, with 1,200 processes on 32 cores and quick links. As a third returned, about a third of all said that they were in a hurry. A slot had 2.5 million deliveries, for 0.3 million before,
some cores were 5 s late for their timers, and finality resumed after 45.9 s.

**Cause.** A probe counted as slow if it took 800 ms more than four times the validator's own worst lateness meanwhile. But all 1,200 ping the same 40, who are then far later than the asker. And each hurry added to the load that had caused it.

**Fix.** Lateness is a mean over the last eight timers, and counts for a sixteenth of the number of validators, at least 8. It is read at each vote, so a hurry that overloads a host ends. The same *strain* slows pings, repeats and a starter's questions.
A pause of over a second drops the probes that are open.

**Tests.** The transcripts `l13_hurrying`, in which a host that is 50 ms late for each timer hurried before, `l07_repeating` and `l12_asking_again`.

**Cost.** Among 1,200, a host that is 20 ms late on average does not hurry on links of 1.9 s. If a third are so, finality there takes eight hops, and not five.
Where all were overloaded and the links slow as well, one drill then had nothing final for 61 s, though with fewer cores than before: [B63](B63-a-crowded-return.md).

**Attacked.** An independent tester read the slower repeats, and let five needed real validators of seven run a tenth of the time, with 30% loss. In 4 runs, once that ended, nothing was final for 7 s at most. Large networks were not tried.

**Found by** the drill `crowded-stall-1200`.
