# 565. Terms as built, and measured beside a leader in each round

2027-01-10

**Problem.** With a new leader in each round, a third that runs `sabotage` gives a p99 of 12 s among 40 simulated validators, and the target is 4 s.
[425](425-terms.md) and [426](426-attacks-on-terms.md) had modelled terms, and nothing had been measured.

**Answer.** Terms more than halve that, to about 5.5 s, and cut the longest gap from 11 s to under 4. **They miss the target.** They are version 10 of the rules, which a chain must ask for.
An honest incumbent already gives 3.8 s, since a fresh client loses up to 2.6 s at lying nodes. A bad one that drags just under the patience gives 5 to 10 s for its whole term.

## The design

It is an overlay, like deputies. It needs no new statement, and L9 and L12 stay whole. 425's design replaced the skipping, needed a certificate of its own, and weakened promise 5 on slow links.

- A header's `reserved` field names the term, and voters check it against the parent's. A hash of chain, epoch and term draws the incumbent.
- **An incumbent takes office only in an *opening,* which is one round in eight,** and then leads until it loses a round or resigns. From then to the next opening the draw applies.
- A term is a *period* of 64 slots and a count. Each period counts afresh.
- A complaint is a skip vote for the round before the next opening. Its certificate hands that opening to the successor.
- The judge goes by what is paid. A batch is named to the incumbent after a sixth of the patience, who fetches it, or shows another signed version and so closes the lane.

### What was dropped, by argument

| Option | Why not |
|---|---|
| A bench of rotating incumbents, ousted only by failures or by their blocks' dates | Colluders capture it. They vote only in their own rounds, and can post-date a block to frame its predecessor |
| The successor takes over after two justified rounds | A colluder who leads one of those holds both of its certificates, and shows each to some. The successor loses its first round, which the chain cannot tell from its own fault. A bad incumbent chooses when to fail, so it passes over honest successors until an ally is next. An opening's leader is the same however the round before ended |
| One count for the whole epoch | Whatever colluders gain in the count would choose the next period's incumbent too |
| A lease of two rounds after each justified block | It forgives one lost round. But each split round gives colluders a new hidden certificate, and so another split |
| Handing the incumbent a sample of the owed transfers | It would pay only those |
| Complaining only if most lanes are overdue | The incumbent could starve half of them |
| Owing a lane only up to its first gap | A validator that starts late never sees a lane's first batch, and a packer can begin elsewhere for each |

## The numbers

40 validators on `world`, with real clients. Each figure is one seed's p99 in seconds, of the transfers after the first 12 s. *Slow* is a tenth of the machines three times slower.
**The load is 200 a second, and runs last 42 to 250 s,** since a run at 10,000 takes six times as long as it simulates. A run sees about one incumbent, so seeds were chosen for an honest or a bad one.
*Pooled* weighs the two kinds by the colluders' share. It is computed, and no run was long enough to show it.

| | A leader in each round | An honest incumbent | A dragging one | Pooled |
|---|---|---|---|---|
| Nobody lies | 0.81, 0.82, 0.84, 0.85 | 0.73, 0.74, 0.87, 0.91 | | |
| The same, slow | 0.87, 0.88, 0.88, 0.89 | 0.79, 0.85, 0.90, 0.93 | | |
| One of 40 | 3.0 | 0.76 | 3.5 | 1.9 |
| The same, slow | 3.0 | 0.82 | 3.6 | 2.0 |
| A tenth | 4.6, 5.6 | 2.5, 2.6 | 3.8 | 3.5 |
| The same, slow | 4.9, 6.0 | 2.5 | 3.9, 4.1 | 3.6 |
| A third | 12.4, 13.1 | 3.8, 3.9 | 10.1, and 5.3 for one that was ousted halfway | **5.5** |
| The same, slow | 14.3 | 4.0, 4.3 | 6.0, 9.9 | **5.7** |
| The leader is killed | 0.84 | 1.5 | | |
| It is flooded: 200 to 300 ms later, 5% lost | 1.2 | 1.75, and it stays | | |
| Its machine becomes slow | 0.82 | 1.1, and it stays | | |
| A third, at 10,000 a second | 28.6. Attacked from the start, a third are never paid | 4.3 and **19.8** | Not run | |
| A third of 200, at 100 a second | 11.9 | 3.8 | Not run | |
| A third, slow, on shared hosts, at 1,000 | Not run | **16.9** | Not run | |

The last two rows, and the timed failure below, are of the final rules. The rest are from before three changes, each made on an argument: an incumbent's round may take the patience once its header has come,
a lost round is skipped up to the opening, and only full blocks excuse. None was measured by itself. A killed leader cost the same before and after, and a third gave 3.8 s under an honest incumbent and 10.9 under a dragging one.

### Attacks

| On a leader in each round | p99 | On terms | p99 |
|---|---|---|---|
| `sabotage`, whose packers swallow parcels | 13.1 | The same, whose incumbent loses its first round | 3.9 |
| Packers show batches only to leaders | 12.3 | The same | 3.3, and the term goes on |
| Only to voters | 12.9 | The same, to frame the incumbent | 3.9, and the term goes on |
| A forged version to voters | 12.8 | A rival version to the incumbent | 3.9, and the term goes on |
| **Two versions, to halves** | **18.8** | The same | 3.4, and the term goes on |
| | | Censoring 3% of the batches | Ousted within 6 s |
| | | Failing before a run of drawn allies | 5.3 in the 60 s around it, and a gap of 3.8 s |
| | | **Dragging by 1.15 s, while allies abstain** | **10.1** |
| | | Dragging by 1.6 s or more, while allies vote | Ousted within 6 s |

**The right-hand figures of the four rows on packers' batches are void,** and so are the left-hand ones if their colluders turned late. In a group with `from_s`, the first welcome has the lane's real key, so every shard
that the tactic signs anew is dropped, and nothing is named. The test had that fault, and the runs were not checked for it or repeated. Among ten validators, the mended test shows that a term outlasts the second and the third.

The 3.3 and the 3.4 are with clients that never leave an honest node, which are about 0.5 s better off. `sabotage` itself is unchanged, since many tests rest on it. The worse tactics are `batches` and `tenure`, under `snare`.

## What went wrong on the way

- **A patience in seconds was not enough.** With quick blocks, an incumbent took each batch just before it expired. Waits reached 45 s with no complaint, since each transfer that could run was paid in time.
  So a batch also falls due after ten final blocks. The likely cause is that a wallet's later nonces expire behind one that is late.
- I first blamed that on nodes, who blame every packer under a dragger, and so might return to those that swallow. A higher cap on that blame changed nothing, and a count showed that no honest node tried five times.
- An incumbent that let its header serve as its call could then find nothing waiting, and rest in silence until it was taken for dead.
- The lab's dragger lost its term by a bug of its own, if it was also a round's drawn leader. The tables are from before that was mended, so an ousting in them may be due to it. `tests/terms.rs` shows the oustings since.
- A scenario that names its rules has epochs of five slots, unless it sets `epoch_slots`. Each handover ends a term.

## What a second reading found

Each has a test in `lab/tests/terms.rs`, among ten validators, which failed before.

| Fault | Mend | Before | After |
|---|---|---|---|
| B1594: names had no allowance, and **were heeded under every version of the rules** | A peer's names start 1 + 512 / *n* fetches a second. Before version 10, `Named` and `Rival` are ignored | Three liars drew 1,836,384 requests from the incumbent, and 61,512 from one leader under version 9 | Under 49,000, and none |
| B1590: a successor that lost its opening was complained of, so no drawn leader led, and the next opening was its own again | Nobody complains in an opening | Nothing final for 25.2 s | 5.6 s between blocks |
| B1591: its debts outlived the skip | They are kept by the term and by when it was entered | | No test of its own, since B1590 was the known way to it |
| B1593: an early name spent the incumbent's tries | A name restarts a fetch that has spent over half of them, and renews its place | Ousted | The term goes on |

Only a name that starts a fetch is charged. Honest validators name the same batches, so their allowances add up: 800 fetches a second among 1,200. That was not run at such a size.
Restarting only a fetch with no tries left would let a packer time its name so that one try remained.

### A patience that grows

Among 1,200 real processes under `sabotage`, honest blocks were final 2.8 s after their cut, and honest incumbents were ousted after 2 to 7 blocks. So, like 425's T3, a serving incumbent that is skipped within eight slots
adds a second to the patience, up to three. A second fades in 128. The cap of 6 s stays, and a handover forgets it all. The constants are a first guess. **It has not run among 1,200.**

The p99 in seconds, among 16 simulated validators of which five lie, at 20 a second:

| | Version 9 | A fixed patience | A growing one |
|---|---|---|---|
| `sabotage`, every link 180 ms later, seeds 1 to 3 | 12.2, 23.7, 16.1 | 14.1, 15.1, 14.2 | 14.2, 11.5, 5.6 |
| `sabotage`, processors 16 times slower, seeds 1 to 3 | 15.3, 22.9, 25.4 | 8.7, 26.2, 3.4 | The same |
| `sabotage` alone, seeds 1 to 6 | Not run | 3.0 to 10.0 | The same |

The test is the first row's third seed. Promise 5 broke in three of those runs of version 9, and in the 26.2 s with either patience. Why was not looked into.
**The price was not measured:** a colluder whose term is short lets the next one drag for a second more, which makes B1580 worse. The tables further up are from before this.

## Where terms are worse, or open

- **B1580: a dragging incumbent** holds everyone at a median of 3 s for up to 256 s, and one transfer in a hundred for 10 s. One liar among 40 can hold them at 1.8 s. With a leader in each round it only costs its own.
- **B1581: long waits under an honest incumbent.** At 10,000 a second and on shared hosts, hostile packers and nodes kept some transfers out of blocks for 15 to 20 s, while blocks came promptly. The cause is not known.
- **B1582: packers can still frame an incumbent,** by reading: with another lane key for it, with more versions or numbers than it can fetch or cite, or with a balance that is spent by an order and then restored.
  Any validator can also name batches to it, within an allowance, which it then checks beyond their lane's quota.
- A killed, flooded or far leader costs more, as the table shows. Nobody resigns for being far: colluders' false claims would make the honest resign.
- An incumbent resigns if it finds itself slow, so whatever lets liars make it seem slow ends honest terms too.
- On shared hosts an honest term ended once, when colluders who had been the hubs fell silent.
- An incumbent whose full blocks take a fifth of what the chain allows owes nothing, so it can censor for the fees of 22,000 transfers a second. It can also leave challenges and operations out for its term.
- No model checks that L17 and L18 make progress. 200 random scenarios broke no promise of safety, payment or recovery. In one an honest block was valid late, and five tripped the lab's count of who may announce, which did not know of incumbents.
