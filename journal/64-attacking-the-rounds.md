# Attacking the rounds

**Problem.** The lab's adversaries were written against a timetable, and timed their moves by the clock. Rounds have local timers, so
those moves mean nothing. The prototype's own adversary was nine switches in the environment, and colluders that shared memory. It
could not run in a drill, and nine older adversaries and three checks had been dropped or weakened beside it.

## Design

| Option | For | Against |
|---|---|---|
| A script for each attack | Short to read | Five of them differed only in when a certificate is shown. None could be searched |
| One mind for all colluders, as in the prototype | Sees every vote | Only in the simulator, so real hosts would face a weaker attack than the tables claim |
| **Four roles, and ten choices that they read** | The same code in drills. A behaviour is a constant, and `snare` draws one from the seed | A certificate stays hidden only if a colluder collects its round, or is sent a repeat |

The roles are leading, helping an ally, collecting, and answering pings. [lab.md](../crates/lab/src/scenario/tactics.rs) lists the choices.
A withheld body goes from the leader to its allies, who each send a share to the chosen holders. So the leader sends it once, as an
honest one does, however many validators there are.

In the simulator, colluders read honest validators' timers through `Machine::timers`, which exists only with the `simulation` feature.
In a drill they read their own replica's, so it must still ping. One drill of `sabotage` (10 validators, 40 s) had nine of its
large blocks seen by the first validator, and twelve rounds skipped.

## How `sabotage` was chosen

With 40 validators, 13 of them colluding, and the rules as they first landed, with four free strikes. All mixes drag.
The wait is at light load on `world`, with clients only at honest nodes, so that their policy plays no part.

| Block, holders, reveal | Rush, pongs | p99 wait, 20 minutes, seed 2 | Late on slow links, of 90 |
|---|---|---|---|
| Phantom | None, useless | | 15 |
| Phantom | Skips, useless | 26.7 s | |
| Phantom | Skips, prompt | | 42 |
| Empty, most, lock | None, useless | | 21 |
| **Empty, most, lock** | Skips, prompt | | **42**, seven of them never |
| Empty, most, bait | Skips, useless | 24.7 s | 29 |
| Small, fewest, bait | Skips, prompt | | 42 |
| Small, fewest, lock | Skips, useless or shifty | 15.7 s | 30 |
| Small, fewest, last moment | Both, prompt | | 32 |
| **Full, fewest, bait** | Skips, useless | **31.1 s** | |
| Full, fewest, lock | Skips, useless | 30.2 s | |

Twenty-two mixes had run for five minutes before that. Each such p99 is set by one cluster of bad leaders, so the order among the worst
is not sure, and no mix was tried at the peak. The search was not repeated after the rules changed.

I had guessed that hidden certificates would matter most. They add little. The harm comes from two cheap things:

- **On `world`, dragging.** Each strike beyond the free ones lengthens the next bad round, so a cluster of bad leaders costs its square.
- **With a slow third, early skip votes and prompt answers.** An honest round then ends by the quickest honest timers, and needs the
  slowest votes. A bad round ends by the slowest timers, in 18 s. Only strikes end this, at one a round.

## On fresh seeds

With eight free strikes, and 40 validators.

| Behaviour | p99 wait, 15 minutes as above, seeds 7001 and 7002 | Longest |
|---|---|---|
| `sabotage` | 15.7 s, 13.3 s | 20.5 s |
| `capture` | 10.7 s, 9.5 s | 17.7 s |
| `snare` | 10.4 s, 7.5 s | 16.9 s |
| `stall` | 10.2 s, 7.8 s | 16.9 s |
| `hide_certificates` | 7.9 s, 6.6 s | 14.3 s |
| `starve` | 5.4 s, 5.3 s | 10.5 s |

At first the allies' shards left at a relay's pace, and a full body came too late for its votes. `sabotage` then gave only 11.4 and 8.4 s,
and `capture` 9.4 and 7.6 s. A test that its attack was mounted showed this. Only those two rows were measured again, so the search above,
`snare` and the recovery on `world` below understate what large blocks can do.

Recovery against `sabotage`, from seed 70,000, was late in 0 of 80 runs on `world`, 24 of 80 on `uniform`, 35 of 80 on `fixed` and
61 of 80 on `third_slow`, where some runs had not recovered after two minutes.

## The checker

S8 is checked from the votes that left honest nodes, counting every colluder as having signed. The start's bound compares the marks
that a validator says it resumes from with what its earlier lives really signed. So it needs no conflict to show a bad start: with
the wait of L12 taken out, 60 random scenarios showed it five times. With the rules whole, 600 from seed 2,000,000 broke no promise.

A leader may date its block back, to use a slot's room. `block_finality_ms` runs from the beat, so it then overstates finality by up to a
slot, and `missed_slots` can miss a short outage. The tests of links time blocks from their proposal.

## What the ported tests found

- A validator that was starting voted to skip a whole run, so a chain that needed it never stalled.
- Colluders who had each block justified just after its skip kept a needed validator from ever resuming.
- Relays at 50 Mbit/s overflowed shared links. At 25, as before, the healthy p99 wait rises from 1,577 to 1,625 ms and finality from 597 to
  624 ms (40 validators at the peak, 20 s). With ten validators on 120 Mbit/s the p99 wait falls from 15.9 to 5.9 s. At 33 it is 15.0 s.
- Catching up verified four times as many certificates as before, on one worker.
