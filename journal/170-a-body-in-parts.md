# 170. A body in parts

2027-01-08.

**The problem.** Among 1,200 a round took [247 ms and 32 µs for each transfer](131-the-figures-among-1200.md), and a block holds what came during a round. So 10,000 a second made rounds of 361 ms, and 20,000 of 681.

**The roofline.** A coming leader has executed its parent about 100 ms before its own cut, and by then holds three fifths of its block. What cannot move ahead is the votes' 4.3 µs, naming the whole body at about 1.6,
and all 28 for the sixth or so that comes last. That is about 10 µs, and so rounds of 275 and 310 ms.

## Options

| Option | Why, or why not |
|---|---|
| The header commits to a list of parts | It saves encoding the whole, but changes signed formats, stores and every verifier |
| Parts ahead, and at the cut only some shards of the whole body's code | The code is systematic, so a known prefix counts as shards, and nothing goes beside the header. But encoding and decoding the whole stay on the path: about 4 µs more, by arithmetic |
| **Each part is coded like a body, and an unsigned outline lists them** | Chosen. Relaying, mending and the reserve work on parts unchanged, and fetching the whole body is the one fallback |
| No last part: cut only what has left | A vote already waits for its parent's keep certificate, so the block would be final no sooner, and hold less. Not built |
| Date a full block a beat later, for its room | The next leader would wait for its beat, which holds rounds at 400 ms. Not built |

The manual of release 0.3 has the rules. A part is as good as cut, since otherwise one client that outbids itself could make every leader send its block twice.
Voters hash the state after each part, since the roots are half of executing.

A relay has one budget for a round, that of the largest body, however the leader splits it. So the bound on junk is still [about 90 Mbit/s](140-what-larger-slots-let-a-peer-cost.md). We did not lower it.
A hostile leader can now have 600 kB more executed in its round, but never beside the present round's block.

## In the simulator

The costs of `"hosts": "shared"` were first fitted to run 39: 32 ns a byte to cut, 45 to rebuild and 135 to execute. A part's jobs were given 2 ms each, which was a guess.
These are 100 validators, 12 s at each rate, with seed 1, once each. Waits are p50 / p99 in ms, and differences under 30 are noise. Other work landed between rows, but for the first two.

| Each adds to the last | 3,000 a second | 10,000 | 20,000 | Mbit/s at the three |
|---|---|---|---|---|
| No parts | 664 / 934 | 773 / 1,094 | 996 / 1,360 | 5.4, 12.9, 21.1 |
| Parts of 24 kB or more, every 40 ms | 651 / 909 | 663 / 928 | 752 / 1,089 | 7.6, 17.0, 22.8 |
| Early parts get two thirds of their code, with no floor of 48 spare shards | 655 / 912 | 670 / 944 | 754 / 1,101 | 6.1, 15.1, 21.8 |
| L3 keeps a block in its parts' slot | 652 / 910 | 668 / 933 | 745 / 1,103 | 6.1, 14.8, 21.3 |
| **Parts of 32 kB or more, every 75 ms** | 657 / 912 | 676 / 951 | 757 / 1,086 | 6.0, 14.4, 20.8 |

- **Among 1,200,** the second row gave 680 / 936 at 10,000, over 6 s. On the step to 20,000, rounds took 334 ms, but the busiest wallet's forwarding set the p99 at 2.6 s.
- **With Frankfurt down,** at 10,000, the third row took a validator from 24.0 to 18.9 Mbit/s, and the p99 from 1,540 to 1,557. The doubled bytes of run 39 fit the deal: the living carried nearly the whole code, to the dead as well.
- **A body spells lifetimes by its slot,** so 5 of 275 drafts were thrown away when the slot ended before the cut. With the fourth row none was.
- **With 3% of datagrams lost,** at 10,000, the p99 was 1,220 without parts and 1,097 with. But an outline counted only from the leader, so 140 times a validator that lost a header fetched the whole body.
  Taking one from a peer that was asked, and asking sooner, made that 25, and 1,060.
- **Parts on a chain that is not steady gained nothing.** Among 40 under `sabotage` at 3,000 a second, the median was 3,626 with no parts, 3,656 with, and 3,669 with parts after every skip.

## On real processes

Sixteen on `world` and their clients shared eight cores of a busy machine, which 20,000 a second saturate. The builds ran in turn.

| p50 / p99, each run | 3,000 a second | 10,000 | 20,000 |
|---|---|---|---|
| 1aeeb25c | 600 / 952, 582 / 852, 604 / 879 | 1,027 / 1,496, 830 / 1,221, 735 / 1,094 | 3,513 / 5,617, 1,306 / 1,890, 1,217 / 1,714 |
| Parts every 40 ms | 612 / 862, 563 / 794, 585 / 863 | 900 / 1,428, 687 / 989, 666 / 992 | **5,335 / 9,172, 1,240 / 2,428, 2,546 / 4,554** |
| 1f2e8143 in the dev profile, with parts off | | 725 / 1,078, 757 / 1,243 | 1,563 / 3,432, 1,778 / 3,213 |
| The same with parts every 75 ms | | 604 / 879, 648 / 912 | 1,304 / 2,189, 1,189 / 1,858 |

Among 1,200 at 10,000 a second, three builds ran once each on one set of hosts. Those lost a fifth of their processor time to other tenants, so the old build's p99 was nearly twice that of run 39. The builds differ in much besides parts.

| | Wait | Between cuts | Cut to header | Cut to valid | Cores | Frankfurt down: wait; between cuts; Mbit/s |
|---|---|---|---|---|---|---|
| 1aeeb25c | 1,138 / 2,762 | 439 | 29 / 92 | 290 | 0.221 | 2,584 / 8,451; 675; 22.3 |
| f29c02b9, every 40 ms | 1,319 / **5,638** | 426 | 48 / 348 | 259 | 0.263 | 4,519 / **40,413**; 669; 21.8 |
| 8ed457b8, every 75 ms | 1,253 / 2,790 | 413 | **59 / 375** | 239 | 0.248 | 2,520 / 8,721; 550; 17.4 |

**So parts gained no wait there, and the target of a second is not shown.** Rounds were shorter, but blocks were smaller too.

## Our wrong guesses

- **We took work off the path, and ignored that we added work.** On those hosts a part of 700 transfers took 45 ms by the clock, where the model has 9, and the simulator has no contention for cores.
  So parts are now half as many, and run on one thread, and those that are due together are hashed once. A leader also looked over its whole pool every 15 ms, even with a full draft. These four were not measured apart.
- A leader that had its parent's certificate before its body drafted on the grandparent, and spread useless parts. f29c02b9 had that fault.
- On simulated processors twelve times slower, parts with the lean timers lost 8 of 27 rounds. So a validator that needs over a second for 1 MB now spreads none.
- We suspected drafts of the short blocks in those runs. In an overloaded simulation with such blocks, a fresh fill at each cut gave the same length.

## What is left

- **The leader's own path doubled.** It now names the whole body and hashes all changes between the cut and the header, and voters cannot begin the last part without the header.
  It could hash its parts ahead as voters do, or name the last part in one more broadcast.
- A leader codes and sends parts just while it takes in most transfers, and on a crowded host those compete.
- At 20,000 a second half the blocks have one beat's room and are full.
- Relays still send to the dead, and the pace of shards still does not adapt to a thin uplink.
