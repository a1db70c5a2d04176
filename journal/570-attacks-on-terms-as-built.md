# 570. Attacks on terms as built, and on declining

2027-01-10

**Problem.** L17 and L18 ([565](565-terms-as-built.md)) and the declining of turns ([406](406-slow-leaders-decline.md)) had been examined only by their authors. This is a second reading, with runs in the simulator.

**Answer.** No attack on safety or blame was found. But under version 10 **one liar can break promise 5, and one packer can oust every honest incumbent.** So it should stay off.
Two holes reach version 9: liars could make honest validators decline, which is mended, and any validator can make a leader ask for batches that do not exist.

Runs have ten validators on `world`, unless a line says otherwise. None of the mends that are proposed here was tried.

## Attacks that worked

### B1590: a successor gets opening after opening

A successor sends a header and no body. Its round then lasts for the patience, and its term becomes overdue at the same instant. So the complaints pass over all seven drawn leaders.
No block was justified, so the next opening has the same term, and the same liar. That ends only by a lucky race, or once 13 strikes make the links count as slow.

| One liar, after the incumbent is killed | Nothing final for |
|---|---|
| Version 9, idle | 4.5 s |
| Version 10, idle | **25.2 s,** and seven openings. `Recovery` breaks |
| Version 10, two transfers a second | 11.1 s, and twelve openings |

The rules need no liar for this, only an opening that is not justified within the patience. That case was not run.
*Mend:* nobody complains in an opening, whose own deadline is enough. `b1590` in `crates/lab/tests/terms.rs` tests that.

### B1591: a debt outlives the skip

The rules begin afresh when a successor gets a second opening, but `Debts` goes by the term alone and stays overdue. So in the last row each further opening was skipped before its header could come.
That was eighty rounds in 1.3 s, and left the chain with the timers of slow links. *Mend:* forget the debts upon a skip.

### B1592: liars made honest validators slow

A late report was timed from the block's finalize certificate. So leaders that kept their bodies from some validators made those slow, and they declined their turns and sent clients away.
With five liars among 16, on three seeds, four or five honest validators were slow, in up to 69% of their polls. They declined 60 turns, of which 27 were lost.
A declined turn is lost if its deputy is a silent liar, or if it follows a skip, where nobody stands in. The runs did not tell those apart.

**Mended:** only the wait for the disk counts. `crates/lab/tests/declining.rs` has a scenario in which six turns were declined before that.

### B1593: a packer uses up the incumbent's tries

It names its own next batch to the incumbent, who asks for it six times in vain. Two seconds later it gives the batch to the voters only. Their names are ignored, since the batch counts as asked for.
The batch holds one payment of the packer's own.

| One packer, seven such batches in 40 s | Terms ended, on three seeds |
|---|---|
| It only keeps them from the incumbent | 0, 0, 0 |
| It also names each first | **6, 7, 6** |

So colluders can end honest terms until an ally's comes, for one fee each. This is one more way of B1582, and the first that was run.
*Mend:* a name from another validator begins the tries again, and the namer is asked.

### B1594: names have no allowance

A message names 44 batches, which need not exist. A leader keeps a place for each, and sends up to 18 urgent questions for it. Nothing is charged to the namer or to the lane.
**Nothing asks for version 10,** and any leader takes names. The figures are the mean that a validator sent, in Mbit/s.

| Names from each of three liars, in messages a second | None | 100 | 500 |
|---|---|---|---|
| Version 10, where one incumbent sends all of the rise | 0.36 | 13.9 | 55 |
| Version 9 | 0.29 | 4.1 | Not run |

The waits did not change, but these runs had no thin uplink. *Mend:* ignore `Named` and `Rival` before version 10, and give each namer an allowance.

### B1595: a busy wallet is owed one transfer at a time

This is by reading. A batch is owed only if *one and the same* transfer could run at its naming and when it falls due. So an incumbent that pays a wallet's next nonce owes none of the later ones, even in the same batch.
It can hold a chosen wallet to about one transfer in each patience for its whole term, and nobody complains.

## A test that shows nothing

`packers_that_show_the_incumbent_no_batches_or_others_do_not_end_its_term` turns its packers after 6 s. They then sign with a new lane key, but receivers keep the first key of a run. So their shards are dropped as forged, and no voter holds such a batch.
My first framing failed for the same reason: with `from_s`, even of 0, none of seven payments was made, and without it all were. Without it `voters` still did not end the term, and `rival_to_leaders` was not run.
Any row on packers in 565 that had `from_s` is void too.

## Attacks that failed

| Attack | Why it fails | Evidence |
|---|---|---|
| A complaint beyond S8, or L12's bound | It waits for the round's sync, and reaches at most seven rounds on. It is noted and signed like any skip vote, by a remote signer too | Reading |
| A complaint in the next epoch | A handover makes the rules anew | Reading, and `explore` |
| An honest offence from two leaders in a round | The marks allow one vote and one proposal, and only one proposer's two headers are evidence | The same |
| Planting an incumbent's headers in later rounds | None is taken ahead of its round unless its proposer is the drawn one | Reading |
| Convicting an honest packer with `Rival` | Both roots must bear the lane's signature | Reading |
| Censoring half of the batches, with blocks kept from one or three voters so that they are excused | They still complained, and the term ended in the same round | One seed each |
| Making the successor slow in the same way, so that it resigns | It never became slow, with small blocks | One seed |

**Not tried:** colluders who hold both certificates of the round before an opening can show some voters the skip. Those forget their complaint and their debts. It needs 401 complaints that no honest collector has completed.

## Random scenarios

`explore` ran seeds 70,000 to 70,399 under each version, with the rules forced. They mix its plain kind with `--lanes`, `--epochs`, `--seats`, `--images` and `--blackouts`.
Neither version broke a promise of safety or payment, or was held up. The draw never chooses `tenure` or `batches`, and it missed B1590.

| Failures, all of `Resources` | Version 9 | Version 10 |
|---|---|---|
| An honest block was not valid in time | 2 | 3 |
| A validator announced a certificate that was not its to count | 0 | 6 |

- Version 10's three late blocks were all of openings. In seed 70,048 the proposer alone took the round for its own, and the others waited five hops for the incumbent.
- The six are probably the lab's count, which knows an incumbent only once it has called or proposed. In seed 70,001 the announcer was still starting. The rest were not traced.
- Of version 9's two, seed 70,138 fails before these changes too. Seed 70,176 does not, and was not traced.

## Nobody lying

Each is the p99 in seconds of one run, with two to five transfers a second. Idle chains of 1, 4 and 7 kept their first incumbent.

| | Version 9 | Version 10 |
|---|---|---|
| Chains of 1, 4 and 7 | 0.24, 0.60, 0.88 | 0.24, 0.67, 0.83 |
| Three clocks of seven are 3 s behind, or 3 or 12 s ahead | 5.3, 4.8, 4.8 | 3.6, 0.8, 0.8 |
| Links among seven become 0.3, 0.45 or 0.9 s slower | 4.6, 5.8, 6.9 | 3.9, 5.4, 8.0 |
| They become 1.9 s slower | 13.9 | **19.5** |
