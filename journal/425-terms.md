# 425. Terms: one leader until enough validators complain

2027-01-10

**No node runs these rules:** [entry 565](565-terms-as-built.md) has those that were built. These are specified in `spec/Terms.tla` of commit 012ce793, and were model-checked. Every wait below is modelled, and none is measured.
They assume lanes: packers spread batches of transfers all the time, and a leader only cites them. An epoch's parameters are also called its *terms,* so the code needs two names.

**[Entry 426](426-attacks-on-terms.md) attacked these rules, and changed T1 to T4 and T7.** The rules below are the mended ones. The figures are from before, and hold only against the tactics named here.

**Problem.** With a new leader in each round and a third Byzantine, the slowest hundredth of payments waits out four bad leaders ([284](284-runs-of-bad-leaders.md)). With lanes that is still 14 s, and the target is 4 s.

**Choice.** A leader has every round until 700 of 1,200 have signed "term t is over". That statement names no round, and its certificate ends none. It only changes who leads.
So no header or existing statement changes, and neither do S1 to S10 or the bounds of L12. The model gives 4.1 s against a third, and 5.7 s if a tenth of the machines are slow too.
**It misses the target in the first minutes of an attack:** 4.6 s on a new chain, and 8.5 s after hours of calm.

## The rules

A *hop* and the *strain* are those of L10 and L13. Figures in brackets are for 1,200 validators, hops of 150 ms and 20 beats.

- **T1 Leaders.** Each epoch begins with term 0. A hash of the chain's id, the epoch's number and the term draws the leader, for term 0 among those who were members before. It leads every round that a validator is in during that term.
  L1's draw by round still gives the collectors of votes, and the hubs' claims. Unless a validator relies on hubs, the leader collects too.
- **T2 Complaints.** `Complain(t)` says that term t and all before it are over. It is signed over the origin (E1), conflicts with nothing, and needs no sync. It goes to the leaders of terms t + 1 to t + 4.
  It is repeated as often as L7 says, but on a timer that no final block puts off, and also to the helpers of the beat and of the slot's first beat.
  q − ⌊n/12⌋ equal complaints [700] make a certificate, which its collector tells everyone. Collectors count terms from their own to eight further, and answer a repeated complaint that has a certificate.
  The highest certificate joins `Best`: it is stored, and travels with every call, status and answer to a starter.
- **T3 Patience.** Let F(u) be 4 + u hops, four times the strain up to a slot, and a beat. The *grace* is F(14) [2.9 s and the strain's part]. The *patience* is F(*unrest*), but at most two slots or the grace, whichever is more.
  - The unrest is 14 at a start, and is kept across handovers. It loses a 64th every 32 slots, so in calm times it settles near 8 [2.1 s].
  - On leaving a term in which it saw a round end, a validator adds 1 to the unrest, up to 48, and adds L11's strike. A skipped round adds no strike any more.
- **T4 Overdue.** Let *long* be the greater of patience and grace. Nothing is overdue until *long* after the validator entered the term, or could first sign. From then on it is overdue if either holds:
  - For *long*, it has had no new final block that was dated within two slots of its clock.
  - It has held a lane's oldest *owed* batch for the patience, and the lane is not *being served.* It is served if final blocks paid 100 kB of its oldest owed batches within the last third of patience or grace, whichever is less, or within two beats.
    A batch is owed while one of its transfers can run on the last final state, even if the batch has been cited or has expired. It is not owed if its lane is closed, or if it had under two thirds of its lifetime left when the validator first held it in this term.
    A validator names the batches that it holds to the leader, who fetches them. It does so with each vote that goes there, and at the latest after a third of the patience or of the lifetime. A batch that could not run at that latest time is not owed.

  On slow links (a hop over 500 ms), L8's deadline also makes it overdue, at any time.
- **T5 Complaining.** A validator that may sign complains of its term once it is overdue, or has been in the term for 256 slots, or the leader is absent, or the leader's own complaint has come, which is how a leader resigns.
  It then also complains of each of the next seven terms for as long as their leaders are absent, one after the other. *Absent* is L9's: silent to pings for two hops, or answering with no `leads_from`. One that only sits out is not absent.
  A complaint bars no vote, and is never taken back.
- **T6 Entering a term.** Upon a certificate of its term or a later one, a validator enters the term after that, and sends its certificates to the leaders of that term and the next three. It stays in its round.
  - It forgets the old leader's call, block and giving up, and takes no more blocks from it. Keep and finalize votes go on.
  - It sets the round's `entered` to now, so that L3's wait and L4's date begin afresh. L12's stall still goes by the round's true start.
  - If its marks show a justify vote in this round, or it has voted to skip the round, it sends a skip vote to the new leader and the collectors.
  - The new leader calls at once, and never lets its header serve for that call.
- **T7 Skipping.** A round has no deadline of its own. A leader *gives up* a round by sending everyone its skip vote, and each then votes to skip it, even with a block in hand.
  - A leader gives up a round that it cannot lead. It also gives up any round that it was in during the first two hops of its term, whenever a skip vote for that round comes. A call no longer voids skip votes.
  - A leader that sits out (L12) gives up its whole run of rounds at once. Others follow it to the run's end only on slow links, or as far as they sit out themselves.
  - A validator also votes to skip at the moment when it becomes overdue, when the round's block is lost or barred (L8), and in the round in which it resumes (L12). These votes are for the present round only.

Two rules of the first draft stay, and neither is model-checked. A collector that gets a vote whose certificate it lacks asks the voter for it, and passes it on. Operations and challenges travel in lanes, or one leader could leave them out for 17 minutes.
A leader that is far away, slow or stopping needs no rule: it resigns. Chains whose blocks cannot hold 2 MB need a smaller share than 100 kB. A twentieth of what a second allows is the untested guess.

### What they replace in crates/consensus/src

| File | Today | With terms |
|---|---|---|
| `roster.rs` | `leader(round)`, and the veterans' eight rounds | T1 beside it. The draw by round gives only `collectors` |
| `deputies.rs` | `leader`, `leader_after_a_skip`, `may_propose` | The term's leader. `deputy`, `is_missing`, `appoint`, `reconsider` and the pings of `call_the_roll` go |
| `declining.rs`, `urging.rs` | L14's notice, and L16 | Both go. `nearly_a_quorum` becomes T2's threshold |
| `skipping.rs` | `skip`, `skip_run`, `cast_skip` | `SkipRounds` (T7). `is_barred` and `is_lost` stay. `nobody_leads`, `opens_too_late` and `was_behind` go, with `attended` |
| `measuring.rs` | `silent_leaders` and `declined`, by round | The first is kept by term, and `probe` pings the leaders of eight terms. `declined` and `note_turns` go |
| `entering.rs` | `strike()` in `on_skipped` | It moves to `OnEnded` (T6), which is new. `tell_leaders` tells the term's leader and the round's collectors |
| `leading.rs`, `collecting.rs` | `forget_skip_votes` in `on_call` | It goes. Complaints are one more kind of tally |
| `timing.rs` | `end`, and what it sums | `OverdueAt` (T3, T4). `end` stays for slow links |
| `starting.rs` | `present.entered`, in line 390 | `RoundSince`. Nothing else changes |
| `repeating.rs`, `crossing.rs` | | They repeat the first and last open complaint, and carry the unrest over |
| `hubs.rs` | Each round's leader claims its round trip | One leader gives one claim, so the round's drawn validator must claim instead. This is not specified |

## What is checked

| Model | What holds | Largest exhaustive scopes |
|---|---|---|
| `Succession` | Colluders end no prompt leader's term and pass none over, so they choose no successor. All come to agree on the term. A leader that has wronged 700 goes. No term comes back while one disk is sound | 4 validators with 3 terms and 2 restarts, or with a handover. 7 and 12 with 2 terms |
| `Takeover` | With the real `Validator.tla`: a leader that takes over in mid-round has a block final with no voter's timer running out, and loses no round that its predecessors could not reach. Nobody honest offends, and nothing forks | 1 Byzantine of 4 after one round, in 2.9 million states. 2 validators after two rounds, or a restart. Longer pasts have random walks |
| `Dragging` | With a real clock: a lane under the protected rate waits at most 20 hops without a complaint, 14 after calm, and 30 after ten failed terms. An honest leader with a backlog stays | One validator and one lane |

Accountable safety needs no new check. `Forks` and the Coq proofs let anyone sign any vote, and `Holding` and `Restarts` do not depend on who leads. T7's skip votes stay within S8.

Entry 426 adds `Owing` and `TimedTerms`, and says which of these scopes were run again after its changes.

**Not checked:** hubs; and a handover together with blocks, since `Succession` has no blocks.
Old disks appear only in `Succession`. `Takeover` has restarts with and without a mirror, but with the record whole, and only before a validator enters the last term.

## Counterexamples

One came from the checker unasked. The first T4 excused a lane that was served within a third of the *patience.* After ten failed terms that is ten hops, so the rate that a leader must keep up fell as the patience grew, and it could drag without end. The excuse is now capped by the grace.

These were found by reading. The first four are now broken variants, which TLC confirms:

- **A call voided the skip votes** that came with the certificate, as today's `on_call` does. The new leader never gave the spent round up, and lost its term. `Takeover` hid this at first, by delivering a vote any number of times.
- **Between 700 and 799 connected validators end terms, and no rounds.** A cut third would have come back to 36 strikes and a patience of two slots.
- **Those terms also restarted the round's clock,** so a starter would have heard of a stall after 8 s and not 4.
- **With the certificate only in memory,** a restart of all goes back to term 0. Colluders hold every old certificate, and choose among those terms.
- **A leader that sat out resigned.** After a reboot of all, every honest leader would, and the first colluder would get the term.

The other broken variants show why each clause is there:

| Without it | TLC's counterexample |
|---|---|
| A skip vote for a spent round, the leader giving it up, or an opening of a round trip | One validator has voted for the old leader's block. The new block lacks that vote, and colluders have passed over an honest leader |
| Following the leader with a block in hand | One has voted for the old block and one for the new. The round is neither justified nor skipped |
| The limit of two hops | One colluder's skip vote has every round given up |
| Refusing the old leader | It spends a vote after the opening |
| The marks (S5) | A validator votes for both leaders in one round |
| Complaints that stand | The leader wrongs each validator in turn, and stays |
| 700, in place of a quorum | The leader serves a few, and wrongs the rest for good |
| 700, in place of a third and one | One slow validator and the colluders end any term |
| The certificate in every status | Colluders show it to only some validators. The rest have no reason to complain, so nobody answers them with it, and two leaders are followed for good |
| The epoch in the signature, or the checks of who resigns and who is absent | A prompt leader is ended or passed over |
| No strike for a skip | The leader gives nine rounds up, which lengthens the hop and so its own time |
| Time for the backlog, or the excuse of a served lane | An honest successor is overdue before it can catch up |

## Ways to say who leads

The first draft named the term in the header's `reserved` field, put the round divided by eight into each complaint, and ended a term by skipping two rounds. These options were weighed by argument only.

| Option | Why not |
|---|---|
| The term is the round minus the height | It needs nothing new. But a round can be both skipped and justified, and colluders who hide one certificate then choose between two successors, or split the voters |
| Draw by the highest skipped round | It needs nothing new either. A bad leader fails just before a run of allies, and the last of those does so again |
| A term is a range of rounds | S8 lets a skip reach seven rounds, so a term would last 2 s |
| The first draft | Validators learn of the complaints in different rounds. Those a round ahead vote to skip the successor's first round, and colluders can complete that certificate. Complaints that lapse let a leader wrong the validators in turn. Trailing blocks, headers and L9 each need a clause |
| **A certificate for the term alone** | The term is the highest certificate, so agreeing is taking a maximum. It costs one statement, and one more field in `Best` |

## The numbers

A model outside the repository follows each vote and certificate among 1,200 validators on `world`, at 10,000 transfers a second. Colluders abstain, take both hubs' seats, hide certificates and are hostile packers.
It gave a few hundred episodes of single leaders, from which 6,000 terms were drawn for each cell. Each cell is the p99 in seconds, under the worst of eight tactics: stalling, dragging, their mixtures, and behaving well for a while.
*Slow* machines are a tenth of all, three times slower, and pause for up to a second once in 20 s. *Shared* hosts are the drills', at 3,000 a second.

| | Nobody lies | 1% | A tenth | A third | A third, slow | A third, shared |
|---|---|---|---|---|---|---|
| A leader in each round | 0.93 | 2.3 | 4.2 | 14.4 | 20.3 | |
| The same, with a deadline of four hops | | 2.1 | 3.6 | 9.1 | | |
| The same, if any bad round were skipped after two hops | | 2.0 | 2.8 | 5.1 | | |
| The first draft's timers: 20 hops, 64 slots, 1.7 s for a bad leader | 0.97 | 2.4 | 3.8 | 4.0 | 15.8 | 8.2 |
| A fixed 20 hops, 256 slots | 0.95 | 3.2 | 3.8 | 3.9 | 18.8 | 9.8 |
| A fixed 18 hops | 0.95 | 2.9 | 3.5 | 5.4 | 19.4 | 12.1 |
| By the least median lag of four terms | 0.95 | 2.0 | 2.9 | 4.1 | 18.0 | 6.5 |
| The same, and short terms raise it | 0.95 | 2.0 | 2.9 | 4.2 | 8.5 | 7.0 |
| A tenth less after a long term, a quarter more after four short ones | 0.95 | 2.0 | 2.5 | 4.3 | 6.1 | 6.3 |
| **T3: a hop more for each ended term, fading** | **0.95** | **2.2** | **2.9** | **4.1** | **5.7** | **5.9** |

- **No rival with a leader in each round reaches 4 s,** not even the third row, which no rule achieves. Benching cannot beat it, since a colluder can propose empty blocks promptly.
- **A fixed patience is a cliff.** Under attack an honest leader's worst wait in two minutes is 2.8 s, and 4.3 s with slow machines. Below that every honest term fails, and runs of bad leaders return.
- **The wrong guess was that the patience should follow the measured lag.** But leaders are unseated by their worst lag, which the median does not predict, and a colluder lowers the measure by leading well.
  Counting ended terms measures the thing itself. The row above T3 does nearly as well, but colluders could end terms at its threshold until validators' patiences drift apart for good. Under T3 differences fade.
- **The column for 1% is rough,** since colluders then lead just about the hundredth that the p99 ignores.
- **Slow leaders hardly matter** when nobody lies: 0.97 s if they resign, 0.99 s if not, and 1.00 s with a leader in each round.

The table is of a long attack. These are of its first 256 s, which is what a drill sees:

| | A third | Slow | Shared |
|---|---|---|---|
| The first draft's timers | 4.0 | 15.5 | 8.8 |
| T3, on a new chain | 4.6 | 16.1 | 10.3 |
| T3, after hours of calm | 8.5 | 17.0 | 12.8 |

Two hops for each ended term gave 7.2 s for the 8.5, and leaping to 14 after two short terms gave 6.7. Neither seemed worth its cost.
Never letting the unrest fall below 14 would make the last row the second, and would cost about 0.9 s against 1% or a tenth.

## What is left

- **A bad leader costs the whole grace,** 3.4 s with the vote. An honest successor's first block is final after 1.9 s under attack, and at worst 2.7, so there is little to trim.
  A long attack by a third thus leaves 0.4 gaps of over five slots in a day, or 2.5 with slow machines. The first draft's timers leave none, if its 1.7 s can be had. A deadline for the first *justified* block is the thing to try.
- **A dragging leader is held only to 1,250 transfers a second in each lane,** or 20,000 in all. At the peak it can pay less than is offered, for a whole term. The model's leader does not use this.
- **A flooded leader.** An attacker that silences each leader after 120, 20 or 5 s causes a p99 of 1.2, 2.2 or 2.8 s. It also drives the patience to two slots, which a colluder can use for some hours.
  One that only slows the leader gets what a dragging colluder gets. With a leader in each round, only an attacker that follows the draw has any effect.
- **On slow links** a bad leader can give each round up before its deadline, and so keep its term for 18 hops. `was_behind` has no counterpart. Run `Timed` and the recovery table on the real rules before trusting either.
