# The round that a resumer finds

**The problem.** [Entry 56](56-room-and-starting.md) left two things. One random scenario in 20,000 had old disks sign twice with nobody lying: everyone restarted in a round, and its leader
proposed again. And a colluder could keep a needed starter out for up to 91 s, by helping to skip sixteen rounds that each took longer than the last.

**The decision.** A starter signs nothing at all. Once it resumes it does not lead the round that it finds, and signs nothing for an earlier one. It votes to skip that round at once unless it can vote for its block.
Eight rounds with nothing final are a stall. That is as many as the free strikes, so none of them is lengthened.

## What was tried

"Late" is of 300 restarts on links of 1.9 s, with a third down. One, three or all of the rest restart, at a random moment and for 0.2 to 25 s. These are the seeds that we tuned on.

| The resumer | Late | Why not |
|---|---|---|
| As before: it may lead and vote | 62, all when everyone restarts | A leader that had proposed could not do so again, yet answered pings, and was waited for. Our one scenario had never shown this |
| Sits the round out altogether | Not run; eight plain restarts went from 8 or 12 s to 16 to 20 | The others' timers had up to 16 s to run |
| The same on quick links only, and always votes to skip at once | 19, of up to 40 s | On slow links its two votes raced. The round ended both ways, and two collectors' locks spoilt the next |
| The same, and votes to skip only with no block | 1 | We landed this, and an audit broke it three ways |
| **Votes but does not lead, whatever the links, and finalizes nothing earlier** | **7,** of up to 22.6 s | |
| The same, but finalizes the block before unless it knows that round to be skipped | 1 | Unsound: a node drops a skip certificate once the same round is justified |
| The same, but asks again two hops before the stall | 3 | A starved starter's hop is long, and asking early is what cost 679,000 deliveries on real hosts |

What the audit found in the fourth:

- **A quick resumer beside a needed slow validator** sat out, and the skip waited 30 s for the slow one's timer. We had tried only networks whose links were all alike.
- **"Slow links" is not a fact that safety can rest on.** One lost ping made it true on a LAN, and so did a colluder that replayed old skip certificates.
- **Finalizing the block before was never safe,** in the old rule either. That round can have been skipped too, and the forgotten vote have passed over its block.

The last costs six of the seven late runs. We paid it, since it gave a slashable vote with nobody lying.

## Two more mends

**A third audit** showed the forgotten block to a resumer, which resumed while a worker was still executing it, and later voted around its own lock. It now waits for that. `Restarts` could not see this,
since its words for the open case were wider than the document's. They still are: it has no blocks, only rounds.
A fourth audit found two more stages at which a block can be on its way to the head. We wait for the disk too, and not for a check that anyone can cause, and the protocol's page now promises less.
No further patch belongs here: the limit is the head at the moment of resuming.

**`Timed` then failed,** in a scope that we had not run since the last change of the rule. A needed starter was told "moving" 4 s before the others stalled. It saw the stall a hop later, asked again, and heard
two hops after that: 6 s lost, and finality after 22 s. Asking earlier is the table's last row. Instead, whoever has answered "moving" now answers once more when it stalls. That needs no estimate of the hop, and costs nothing
unless a round really lasts 4 s. All of `Timed` passes, and fails without it. Of a fresh draw of 300 restarts, 5 were late, by up to 3 s, for 11, by up to 6.6 s.
In the longest, the round's leader had died while sending its block and was back at once. It answered pings, so the others waited out their timers.

## Wrong guesses

- That sitting out closes the case for honest networks. A power cut can take the only copy of a certificate, and its holder's old disk then leads the next round twice:
  `scenarios/audits/old-disk-leader`, seed 822. [The protocol](../docs/protocol/starting.md#starting) says exactly what is left, and TLC checks those words.
- That a starter's one skip vote was needed. With a skip at the moment of resuming it is not, and the rule for it is gone.

## Left

A resumer does not repeat the vote that its record holds. If that vote's collectors were all dead, the round must be skipped: one of the late runs.
An old disk still votes twice if the round's leader signs two blocks. The auditor proposed sitting out for one second, and then voting. That protects only where the skip is quick, and was not taken.
