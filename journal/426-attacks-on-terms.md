# 426. Attacks on terms

2027-01-10

**Problem.** The rules of [425](425-terms.md) had been examined only by their author, and are about to be coded. This is a second reading, against the lanes as they are built. No node runs terms, so nothing here is measured.

**Answer.** No attack on safety or blame was found. But **T4 did not fit the real lanes:** a leader could pay nothing for a whole term, and one packer could oust every honest leader.
Ten holes are mended, in 425's rules and in the spec together. Six stay open, and the first two of those must be closed in the lanes before terms are worth coding.

Figures are for 1,200 validators, of whom 399 collude, unless a line says otherwise. *TLC* means that the old rule is now a broken variant with a counterexample.
*The model* is that of 425, with new tactics and half as many episodes. It gives T3 4.0 s where 425 has 4.1, and it cuts waits off near 18 s.

## Attacks that worked, and are mended

| | The attack | Evidence | The change |
|---|---|---|---|
| 1 | **Let it expire.** A batch lasts 15 blocks, which is 3 s, and T4 forgave an expired one. A leader with an empty block in each beat pays nothing for 17 minutes, whenever the patience is about the grace or more. That is so after a start, and in any attack | TLC, `Owing` | T4: expiry cancels no debt within a term |
| 2 | **Cite it and leave it out.** An outline is unsigned, and a voter whose body differs fetches the leader's and votes for it (C3) | TLC, `Owing` | T4 goes by what is paid, and not by what is cited |
| 3 | **Frame the leader.** A packer spreads junk, which no honest leader cites (C1). Or it backdates a batch, or packs a transfer that can run only once the batch has expired. So one packer ends every honest term | TLC, `Owing`, three variants. See the table below | T4: a batch is owed only if it came early in its life, could run then, and still can |
| 4 | **Keep a batch from the leader alone.** The packer names each group's members (P4). The model assumed reports of what voters hold, and the lanes have none | TLC, `Owing` | T4: validators name their batches to the leader |
| 5 | **Serve the lane, but not its oldest.** Any 100 kB excused a lane, so at the peak a leader could leave one payment out for good | By reading. `Dragging` only ever pays the oldest first | T4: only the oldest count |
| 6 | **Spend one far vote.** A bad leader gives its last block to one honest validator, whose round trip to the successor is over two hops. That skip vote misses the opening, the successor's block is one vote short, and its term ends too | TLC, `Takeover`, which had assumed this away. See the table below | T7: the opening chooses the rounds, and their skip votes count whenever they come |
| 7 | **Silence the repeats.** Each final block puts L7's timer off, so under a quick censor no complaint is ever repeated. If the next four leaders collude, which is one term in 81, not even its 256 slots end the term | TLC, `Owing` | T2: complaints have their own timer. They also go to the slot's helpers, since under strain a repeat outlasts a beat's |
| 8 | **Strain 102 validators.** Of 801 honest ones 700 must complain, and the grace grew by 300 ms for each ms that timers are late, with no cap. So 20 ms gave a bad leader 9 s | TLC, `Owing` | T3: strain adds at most a slot |
| 9 | **Wait for five bad collectors.** L1 gave an honest round its own leader as a collector, and terms took that away in one round of 243. The model had kept it | By reading | T1: the leader collects too |
| 10 | **A reboot on slow links,** with nobody lying. A leader that sits out gave up nine rounds one by one. And a resumer's skip votes for its run made a new leader give up good rounds | TLC, `TimedTerms`, two variants: 49 to 50 s, and 25 s | T7: a run is given up at once, and a resumer skips it only with the leader |

This is what 3, 4 and 6 would have cost, as the p99 in the model. For framing, an honest term lasts for the grace whenever one of the 16 packers colludes. For 6, colluders always find such a validator.

| | The worst of 425's tactics | Framing, and dragging | Framing, and stalling | One far vote |
|---|---|---|---|---|
| A third, in a long attack | 4.0 s | 7.2 | Over 18, with 209 gaps a day of over five slots | 3.8, with 10 such gaps a day for 0.4 |
| The first 256 s of a new chain | 4.4 | 5.2 | Over 18 | 12.9 |
| A third, with slow machines | 5.6 | 7.3 | Over 18 | 13.6 |
| A tenth, in a long attack | 2.8 | 7.7 | 2.5 | 2.5 |

The model was not changed for the mends. So 425's figures are what they should restore at best.

## Attacks that stay open

1. **A packer that gives each validator its own batch.** The leader would have to fetch 301 of them, and the voters too. The smallest mend is to owe a lane's batches only up to the first gap in their numbers, and to close a lane upon two signed versions of one batch.
   Today a receiver silently keeps the first version. Until then one packer can also make voters fetch every block whole, which slows an honest leader towards the patience.
2. **Names must travel with votes.** Under attack a block is final after nine beats, and a name that waits for its latest time then costs an honest leader its term (`Owing`, "known"). T4 now says so, but neither the message nor the fetch is specified.
   A full block must also take from the lanes in turn. Today it goes by the packers' own heights, so backdating starves the honest lanes, and that would count against the leader.
3. **Promise 5 on slow links is weaker than today,** as the next section shows.
4. **A leader may wrong 699 honest validators for a whole term.** It makes the stamp and sends the trails, so it can leave their challenges out. Their followers are then not ready for 17 minutes, and at a handover they must start again (E5).
   Carrying challenges in lanes does not help, since T4 watches only transfers. Terms of 64 slots would cut that to four minutes, and 425's model gives them the same p99 with a fixed patience. Trails that any validator can derive from the block would end it.
5. **Dragging at the peak,** which 425 admits. A leader that pays 20,000 a second of 30,000 is never overdue, so the p99 at the peak is unbounded for a third of the time. The target's 10,000 a second hides this.
6. **A short cut lets colluders choose the successor.** Complaints are never taken back. If 301 honest validators are cut off for a grace, they also complain of the next seven terms, whose leaders seem absent.
   Colluders can complete whichever certificate they like, and one of those eight successors is theirs in 96 cases of 100. It gains them one term for each cut.

## Promise 5, with a real clock

`TimedTerms` runs all of `Validator.tla` under terms, and counts complaints too. Three honest validators of four are a bare quorum. Each figure is the seconds from the fault's end until a new block is final everywhere, and the promise is 20.

| | Links of 0.1 s | Links of 2 s | Links of 2 s, today's rules |
|---|---|---|---|
| One is deaf, mute or restarted | Within 20 | 8.0 to 18.3 | Within 20 |
| All of three reboot, the slow links taking 1.9 s | 1.6 | 19.3 | Within 20 |
| One reboots at once, as 425 had it | | 25.0 to 50.3 | 16.3 to 16.9 |
| The same, mended | 5.3 to 6.4 | **16.9 to 22.3** | 16.3 to 16.9 |
| One liar leads, and stalls or gives rounds up | 3.5 | **20.1 or 24.0** | Not modelled |
| Two in a row | 7.7 | **33.2 or 37.1** | Not modelled |

The reboot is late when the validator that reboots is the present or the next leader. Each further liar costs 13 s on the slowest links, so terms will not by themselves make late runs with liars ten times rarer. They should help afterwards, since an honest leader then stays.
On quick links it takes about six liars in a row to pass five slots, which are the gaps that 425 counts. A shorter grace cannot mend that, since an honest successor needs it.

## Attacks that failed

| Attack | Why it fails |
|---|---|
| A fork, or an honest offence, from two leaders in a round | The marks allow one vote, whoever leads. A header may name any validator as its proposer, and a second proposal is an offence only of the same key. Evidence reads no term |
| Skip votes that break S8 or L12's bound | Each is cast after the round's sync, and reaches at most seven rounds ahead, in the mended T7 too |
| An old or empty disk | A complaint conflicts with nothing. The term is a maximum of certificates, and comes with the answers that a starter must wait for. Witnesses and sitting out do not read it |
| A handover in mid-term | Complaints are signed over the origin. A leader can put the closing block off only by dating blocks early, which T4 stops after two slots |
| Splitting validators between terms | Whoever enters a term tells four leaders, and any honest one's call or any status brings the rest. 700 and 800 signers need not overlap, since nothing rests on a certificate being the only one |
| 700 to 799 connected | Terms end and no round does, so neither the unrest nor the strikes grow. On healing all take the highest term |
| Ousting by slow honest machines | It takes 301 of them beside the colluders, and a tenth are 120. What ousts is a slow *round,* since every honest vote is needed, and 425 has that |
| Flooding collectors with complaints | They count nine terms, so at most nine shares for each validator |
| Hubs' claims | With one claimant there are no hubs at all, which costs 0.04 s below. T1 now keeps the claims with the draw by round, so L14's timed ping must stay. False claims do what they do today |

The rows on handovers, hubs and flooding are by reading alone.

## Do terms help when nobody lies?

Hardly. These are the model's p50 / p99 in seconds, all with lanes.

| | 30,000 a second | With a tenth slow | Shared hosts, 10,000 |
|---|---|---|---|
| A leader in each round | 0.70 / 0.98 | 0.73 / 1.05 | 0.79 / 1.07 |
| Terms | 0.66 / 0.98 | 0.68 / 1.05 | 0.77 / 1.06 |
| Terms with no hubs | 0.68 / 1.02 | 0.71 / 1.09 | 0.78 / 1.09 |
| Terms, and far leaders resign | 0.63 / 0.85 | 0.66 / 0.94 | 0.77 / 1.00 |

The gain is all in the resigning, which no rule asks for yet, and which the skeleton of [400](400-where-the-time-goes.md) could not tell from noise.
Terms also turn a mixture into a lottery. At 10,000 a second one leader's p99 is 0.80 to 1.01 s by its place, and 1.3 to 1.6 s if it is slow. A drill of two minutes sees one leader, so it must be run with several.
In 400 the worst hosts lost over half their time and needed seconds for a block, which is beyond the model. Such a leader is not overdue below 2.1 s. So a rule for resigning is needed, and not optional.

## Is something simpler as good?

A fixed patience needs no unrest, no fading and no separate grace. These are p99s in the model, under the worst of 425's tactics.

| | A third | Its first 256 s | A third, slow | Its first 256 s | A tenth |
|---|---|---|---|---|---|
| T3 | 4.0 | 4.4, or 8.3 after calm | 5.6 | 16.2, or 17.3 after calm | 2.8 |
| 20 hops | 3.9 | 4.2 | Over 18 | Over 18 | 3.7 |
| 24 hops | 4.5 | 4.5 | Over 18 | 17.1 | 4.3 |
| 28 hops | 5.1 | 5.1 | 9.6 | 12.7 | 4.9 |
| 32 hops | 5.7 | 5.8 | 5.7 | 9.9 | 5.5 |

**A fixed 32 hops is as good as T3 with slow machines, and far better as an attack begins.** A fixed 20 is as good without them. T3 wins only by finding the right one of those in a long attack, and colluders can drive it up, as the framing shows.
T3 is left as it is, since no fixed figure gives both 4 s on own cores and 6 s with slow machines. But code a fixed patience first, measure, and add T3 only if the two kinds of host need different figures.
Nothing with a leader in each round comes near, as 425 shows.

## What was run

After the changes, every quick check of `Succession`, `Takeover`, `Dragging` and `Owing` passed, and so did all of `TimedTerms`, and all large checks of `Takeover` but one.
**The exhaustive takeover among four, which takes 40 minutes, was not run again,** and nor were two large scopes of `Succession`. So that result holds only for the old T7. The new one has two validators exhaustively, and four by random walks.
[Three things changed in `Takeover`](changed-tests/attacks-on-terms.md). The quick suite grew by about 47 s of one core.

`Owing` has one validator and one batch, and takes the lanes' behaviour from their documents. In `TimedTerms` a round has one block whoever proposes it, there are no lanes, and the liar casts no vote.

One wrong guess: the first mend named a batch after a third of the patience. TLC showed that under strain the batch has expired by then, so the time now also goes by its lifetime.
