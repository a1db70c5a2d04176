# Paired slots

*First written on 2027-01-04, in ffbd364.*

## The problem

The first rules closed a slot early on a quorum of signed wishes, and otherwise 8.4 s after its start. They were the simplest
that we had, and a message-level model had already shown their weakness: Byzantine validators on slow links fill the quorum of
wishes, and use a hidden certificate to bind a few honest validators just after the next block was cut. The simulator
confirmed it on the production code, and also showed that they stop altogether on 3 s links.

## What was tried

Both sets of rules were built, each with an adversary written against it, on links with no delay for the adversary. The
loser, with its adversary, is commit 8b3d8de. 120 validators throughout.

| | Wishes (8b3d8de) | Paired slots |
|---|---|---|
| Seeds for each of the 48 rows | 200 | 500 |
| Over five slots: none or crashed | 0.33% | 0.04% |
| Byzantine, `world` | 1.4% | 0.2% |
| Byzantine, slow links | 74% | 22% |
| There, the worst row's p99 | 111 s, and a run not back in 120 s | 46 s |
| Healthy: p99 wait, p99 finality | 4.30 s, 0.33 s | 4.30 s, 0.33 s |
| Healthy: deliveries for each validator | 82 | 70 |
| 1.9 s links: slots with a block, p99 finality | 30 of 60, 11.4 s | 30 of 60, 11.4 s |
| The same with 39 down: p99 finality | 11.5 s | 13.7 s |
| 1.9 s links: deliveries for each validator | 309 | 426 |
| 1.9 s links, 5% loss, 39 down: transfers final | none of 12,000 | all |
| 3 s links: transfers final | none of 12,000 | all |
| Longest recovery on `world`, with crashes | 7.0 s | 9.9 s |

The wishes were measured before several fixes to catching up, which the paired slots have, so the comparison flatters
them somewhat, most of all with no Byzantine validators. Paired slots cost more rules, more messages on slow links, and a slower
recovery from a crashed leader on a fast network. We kept them.

Two more were only modelled, without disks or bandwidth:

- **Strong and quick slots with empty blocks**, which the paired slots grew from. It was at 31% on slow links, but by voting for
  a block without holding its parent, which S7 forbids. With S7 it was at 52% (100 seeds a row), and some runs were not back
  in 120 s. Hence small blocks that travel with whatever builds on them, and no full ones while the chain is stalled.
- **The paired slots themselves**, before they were built: 0.02%, 0.75% and 30% (200 seeds a row), against the worst of ten
  attacks for each seed. That is harsher than the lab's one adversary, and close to what counting chances gives.

And some were dropped on paper:

- **A deterministic empty block** needs no leader, but one hidden certificate splits the voters on its parent.
- **Benching a leader that spoiled a slot** removes one of 399, and five slots rarely draw the same one twice.
- **Stretching by the age of the last final block** cannot tell a slow network from a long partition, after which five slots
  are promised. The time that a quorum's reports take can: a partition gives no quorum, and Byzantine validators cannot delay one.
- **Closing on proof of equivocation** gains nothing, since a leader can waste its slot as well by telling only some.

## Wrong guesses

- **That a late small block always leads back to full ones.** With 16 validators everyone counts votes, so on 1.9 s links each
  small block was final just before the next strong slot, whose leader therefore never proposed early. The recovery table
  looked fine while 7 transfers a block got through. Scanning delays from 0.3 to 3.2 s at three sizes found a second such
  zone, from 2.1 to 2.4 s, which we had made ourselves by allowing for one lost report. Leaders now time nine tenths of the reports.
- **That a steward should stand only if it holds the highest justified block.** Then anyone with a hidden certificate could
  knock out every honest steward above its own.
- **That a node may close slots while it must not sign.** A clock that jumped an hour ahead closed an hour of them. Random
  scenarios found it before it landed.
- **That a validator which already has a block's certificate need not vote for it.** The TLA+ model showed Byzantine validators
  completing it early, for just enough voters that no honest steward got a quorum.
- **That the adversary was as good as it looked.** At first its stewards claimed a head so old that they did not count as
  present, and it revealed certificates that only got a block finalized sooner. The table also let the network settle in a
  window of 4 s, which favoured one half of a pair. All three flattered the rules.
- **That runs just over 20 s were bad luck.** Reading their traces found a steward that came back from a partition and displaced
  its own stand-in, repairs that asked for the wrong block, and two blocks finalized during a roll call making every steward look cut off.

## Left open

A stand-in's block gets votes at once from validators that believe they heard the whole roll call. That causes most of the
remaining runs over five slots. Waiting for the second call would cure it, and would add 2.25 s to every strong slot whose
first steward is down.

On slow links transfers are sent to the first steward before anyone knows that it is down, so a stand-in's block can be empty.
