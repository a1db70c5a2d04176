# Overloaded hosts

Three things that showed only with 1,200 processes on many hosts. [The results](runs/README.md) have the runs.

## Slow hosts

Run 22 was far worse than run 21, and took 0.141 core for 0.102. We suspected the greetings and the attendance that had been added in between, and two comparisons on one machine could not settle it.
Run 23 did: the old and the new commit, on the same hosts, both took 0.108. Later, in run 29, one host of twelve spent 0.056 core on a validator's worker, and the others 0.070 to 0.083, with one program and one load.
The hosts' own tunnels were slower by as much. So only runs on the same hosts can be compared, and with 20 validators on 8 cores, twice the peak is at the edge of what the slower ones can do.

## Duplicates

**The problem.** After the long partition, 269 of the 400 had not caught up after 108 s (run 26). A node asks again for whatever it lacks every 400 ms, of more and more peers, so a round trip of 3.8 s can bring 48 copies
of a header. It also kept asking for skipped rounds while their neighbours waited to be checked. [Entry 70](70-doubled-keys-and-thin-links.md) had called that harmless, having tried only quick links.

`scenarios/outages/far-behind-thin` has 120 validators, and downlinks of 8 Mbit/s for the 40 that are behind. These are seeds 1 to 3, which we tuned on.

| A node that lacks much | Seconds until all have finalized | Mbit/s sent, with wide links |
|---|---|---|
| Before | We stopped the simulation after six minutes, where the others took two | 5.2 |
| Asks three times in a round trip, by the hop of L10, and not for rounds that a waiting block says were skipped | 66, 61, 72 | 1.7 |
| The same, if its operator has set `fetch_mbit_s` | 17, 13 | |
| The same with no setting, but each try is spread over the time until the next | 20.3, 16.1, 16.3 | 1.6 |
| **The same, going only by probes that were answered** | **21.5, 17.3, 25.0** | |

With wide links it recovers as soon as before, but for 1.3 s on one seed. We did not time the answers themselves, since colluders can make those late. They cannot stretch L10's hop.

The runs on many hosts had the fourth row. It counted an unanswered probe with its age, and `cargo xtask siege` then never finished its row of 1,200 blocks on `world` with 30% lost. With the last row that takes 6.1 s.
We did not trace why it stalled, so links that are both slow and that lossy may still do it.

**It is still missed on real hosts:** 40 s with 40 validators on a host (run 32), and over 108 s with 100 (run 31). Each of the 400 must check 1,300 certificates (S6). From two traces we reckon that a host checked 2,500 a second, so we take
the processors to be the limit now. We did not profile them. In run 32 the traced two then executed 212 blocks, since 20 s of asking one overloaded peer had made them give up on the newest state.

## A backlog that did not drain

**Not mended.** In run 34, twice the peak left a backlog that outlasted the run, and when 399 returned nothing was final for 23 s. Run 29 had the same seed and nearly the same code, and drained in 15 s. A trace shows:

- Of the 46 rounds from 81 to 126, with everyone up for most of them, only 11 were justified. For most of the rest this validator saw no block, and it often voted to skip before the round began. So L9 took live leaders to be absent.
- Of the 32 from 162 to 193, none was. Starters ask everyone again each second once eight rounds have passed with nothing final, and that phase had 1.17 million deliveries in a slot.

Our reading is that late pongs cause skips, whose pings, votes and questions make the pongs later. Strikes lengthen the hop only by 75 ms for each round past the eighth. The simulator has no shared processors, and has not shown it.
Two things to try are that L9 be off beyond the free strikes, and that starters ask again far less often, now that they are [told of a stall](78-the-round-that-a-resumer-finds.md#two-more-mends).
