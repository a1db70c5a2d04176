# Late without an adversary

*First written on 2027-01-04, in 2997213.*

**The problem.** Of 100,000 random scenarios, four took more than five slots to finalize with no Byzantine validator. The tests had
been letting those four be late. Their traces showed two causes, and following them up showed a third thing that cost time.

## A leader that only one voter could hear

In seeds 30395 and 37797 a partition left one validator on no side, so it heard both. The larger side had a quorum only with it. It
followed the best steward that it heard, who was on the small side, kept up with the chain through it, and so always stood. That steward
never got a quorum of reports and never proposed. The bridge waited for it in slot after slot, while the rest voted for a stand-in.

| Option | |
|---|---|
| A steward stands only if it has lately heard from a quorum | Dropped on paper. After a split nobody has, so nobody would stand. As a tie-break it would put the liars first |
| It withdraws when it has no quorum of reports | Dropped on paper. It cannot tell being cut off from links of 3 s |
| Voters ignore a steward that has once let them down | Dropped on paper. It costs a slot for each such steward, and at 1,200 the same one is rarely drawn twice |
| When the leader's block is overdue, vote for the best block at hand | Built. Both seeds pass, but see below |
| The same, only for a block that skips no justified one | Built (0ef4ff1). It split slots on links at the limit |
| **The same, and only if the leader's call came within half a second** | Built and kept |

The saboteur was taught to send its block again at the overdue moment. With 150 seeds a row, the runs over five slots with Byzantine validators on
slow links went from 19.0% under the old rules to 22.8% with any block allowed: a lesser steward's empty block could now undo a justified one
that was about to be final. With the restriction it is 19.5%. The unrestricted rule differed by that one condition, and was not kept in the history.

An honest leader's block comes before that moment whenever hops take under 2 s, so the argument for a strong slot is untouched. `Progress` now checks
that (`NeverPassedOver`), and shows it failing at 2.1 s.

**The first rule that landed did harm, and only 1,200 real processes showed it.** After a heal onto links of 1.9 s, a saturated machine
added 0.2 to 0.6 s. Six stewards proposed, each not yet having heard a better one. Their blocks came just after the overdue moment, each voter took the
first, and the slot was split. We had seen the same in one run of the table, and had put it down as a rare price. The table has no links just over 2 s.
These are the slots with a final block, of 480, among 60 simulated validators with 10 down (8 seeds of 60 slots):

| One-way delay | 1.9 to 2.2 s | 1.9 to 2.6 s | 2.1 to 2.6 s | 3 to 3.5 s |
|---|---|---|---|---|
| With no such rule (fb2a366) | 162 | 143 | 117 | 116 |
| Any overdue leader is passed over (c64b6e9) | 135 | 124 | 92 | 116 |
| **Only one whose call came quickly** | 168 | 143 | 117 | 116 |

Quickly first meant within a second (b8c3f0f, as measured here). Random scenario 70382 then had a leader on a lossy link of 0.9 s passed over just before its
block came, so it now means half a second, as elsewhere in the rules. A bridge on slower links than that still follows the wrong steward. The 19.5% above was measured before this last condition.

**A wrong guess** was that the rule would open slow networks, of over 2 s, to Byzantine stewards, and much thought went into guarding it. They were open
already: such a steward's block comes before the honest leader's call does. [liveness.md](../docs/protocol/liveness.md) now says so.

## The bridge again

Seed 1002215 of `explore --unscripted` later stalled for 26 s behind a bridge on a fast network, for two reasons.

**The rule above worked only for small blocks.** The bridge had turned the stand-in's shards away, and took its header at the overdue moment. From
the header's delay it concluded that the links were slow, and waited 2.4 s for shards before it asked for the body. That is after the verdict.
It now asks at once. The transcripts missed this since their blocks have no bodies, and a stalled chain's blocks are all small.

**If the bridge is next in rank, nobody proposes.** All stewards answer the second call at once. The bridge then gives way to the cut-off one, while
the others wait for the bridge.

| | Late, of 1,000 runs with one of four bridged | Late, of 3,200 in the table with nobody Byzantine (40 validators) |
|---|---|---|
| Before | 24 | 1 |
| **The body is asked for at once** (kept) | 13 | 1 |
| Also, a steward that was outranked in the first call answers the second 0.5 s later | 0 | **91** |

The last was dropped. If the first steward has crashed on links of 1.9 s, the others' calls then come after the late time, and several propose.
Delaying only on a fast network would be a second clause to patch the first, so the case is [reported](runs/simulations.md#late-in-random-scenarios) instead.

**The seeds above had stopped testing any of this.** A seed's stewards are drawn from the chain's id, and the genesis had changed. With the overdue rule
taken out, or its half second, every seed that once failed still passed. The transcripts `unheard_leader` and `distant_leader` did fail. Pinning
the stewards would need a way to set a chain's id, so the bridge got a test that looks for the right stewards in each run. Seeds 34093 and 95388,
below, do still fail without their fix.

## The start slot was read too late

In seeds 34093 and 95388, validators that the quorum needed restarted on links of 1.7 s. The start slot was the later of the peers' and the
node's own, and its own was read when the roll call *ended*, a round trip after the start. An earlier life cannot have signed anything
after this one began, so it is now read when the roll call begins. The waits that protect an old record still count from the end.
The recoveries went from 22.2 and 20.3 s to 14.8 and 12.3 s.

**The first version of this was unsafe** (0ef4ff1), and 100,000 random scenarios did not notice, since their clocks only jump. A review did.
Answers far ahead are cut down to the node's own clock. If that clock started far behind and then *crept* right, every slot in the tally was
from before the earlier life had ended, and an empty disk could resume on a stalled chain. Reading its own slot at the end had hidden that. So it is
still read at the end if any answer was cut down, and `an_empty_disk_whose_clock_creeps_right_waits_on_a_stalled_chain` fails otherwise.

**That mends the seeds, and not the class.** Random scenarios rarely draw it, so we tried it on purpose: 40 validators, of which 20 are
killed, and restarted at 40 moments across a pair of slots. Runs over five slots, and the longest:

| One-way delay | 0.5 s | 1 s | 1.4 s | 1.9 s |
|---|---|---|---|---|
| Before | 0, 16.0 s | 4, 20.7 s | 15, 24.1 s | 37, 27.5 s |
| After | 0, 15.6 s | 1, 20.1 s | 8, 22.7 s | **27, 25.2 s** |

On links of 1.9 s the roll call takes 3.8 s, the next strong slot is up to 8 s away, and it takes 11.75 s. So even with no silence at all,
about two restarts in five would be late. The silence could be cut by 3 s in a long stall, since nobody then votes before the late time. We did not:
promise 4 would then rest on the timetable, to gain a few seconds in a case that would still be missed.

## A stand-in waited 2.25 s for its own vote

A stand-in holds back its vote in a strong slot, in case a better steward's call is still on its way. With exactly a quorum up, the block waited
with it. Now the voters send it their votes too. Once more than a third have voted for its block, no rival can have a quorum of the others, and it votes.

Sixteen real processes on `world` at 3,000 transfers a second for 80 s, five of them dead from the start, old and new side by side on six cores each:

| Seed | Wait p99, before | After | Finality p99, before | After |
|---|---|---|---|---|
| 1 | 6.32 s | 4.69 s | 2.56 s | 0.66 s |
| 2 | 7.56 s, and a slot missed | 4.60 s | 4.18 s | 0.63 s |
| 3 | 6.26 s | 4.61 s | 2.53 s | 0.62 s |

It costs one more delivery for each validator, in a strong slot that has a stand-in.

## The slot after a crashed leader waited for nothing

A leader that dies after saying that it is present loses its slot. If that was a quick one, the next leader had its quorum of reports within half a
second, and still waited until T + 2.25 s. It now proposes at T + 0.75 s, if it has seen no block of the quick slot and the chain is not stalled.
With 26 of 80 simulated validators killed 20 ms before a slot, on shared links and processors twice as slow, this happened in 5 seeds of 16. The longest
wait went from 13.2 to 13.3 s to 11.6 to 11.8 s.

The rest is the two slots themselves, and a block of 24,000 transfers that is spread and checked whole. Spreading it ahead was not built: a hostile
leader could then propose the quick slot's block late, and the parts cut on the old parent would have used up what the relays allow.
