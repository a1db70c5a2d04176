# Room without a timetable, and starting without a clock

## Room

**The problem.** A slot carries at most 2,000,000 bytes, but blocks no longer come on time. A flat 500 kB cannot make up for a skipped round. A flat 1 MB breaks the slot's limit, and still backs up on slow links.

| Option | Why not, or why |
|---|---|
| A field in the header for the bytes spent in its slot | One more thing that a verifier must check, and that a snapshot must carry |
| **500 kB for each beat of the block's slot that has passed since its parent** | Two headers decide it, and a slot's blocks cannot add up to more than its limit |

Room that a slot leaves unused is lost, so a leader may date its block at the last beat of the slot before. On 1.9 s links that carries the peak with no backlog: the p99 wait was 20.9 s
both at the start and at the end of the run. **The cost** is that such a block looks older than it is. Finality counted from the beat is up to 16.4 s there, and a report's missed slots can hide a gap.
Dating back only when the pool needs the room would mend that at light load. It needs the pool's size in the rules, and was not built.

The genesis has the last beat of slot 0. The prototype gave it the first, and could then prove a transfer expired in a slot that still had room for it.

## Starting

**The problem.** The start slot rested on clocks, and [three](40-forgetting-and-clocks.md) [audits](43-clocks-that-go-back.md) found bugs there. Now a validator signs in a round only with a certificate of the
round before on its disk (S8), so a quorum's answers bound what an earlier life can have signed. The bound is nine rounds and not one, because a skip vote can cover a run of eight.

**Who is asked again.** A starter needs to hear that the chain has stalled, so it must go on asking.

| 399 of 1,200 restart at the peak, on real hosts | Vote deliveries in a slot | Others' p99 wait | Half vote again after |
|---|---|---|---|
| The prototype | 2.3 million | 27 s | 14 to 21 s |
| Ask everyone again whenever a round is slow (23aeacd) | 679,000 | 9.5 s | 20 s |
| Ask the beat's sample then, and everyone only in a stall (1d500ec) | 265,000 | 5.8 s | 17 s |
| The same, on another seed, once certified bodies were fetched at once (d4218b5) | 237,000 | 4.3 s | 14.5 s |

The questions had kept the rounds slow, and slow rounds brought more questions. No simulation showed it. The targets were 5 s, and 15 s for all to vote. The last still takes over 20 s.

**A starter's question counts as its word that it cannot lead.** We took that out once, when an attack used it, and a restart of everyone on slow links took 22 s. The fault was [elsewhere](59-auditing-the-rounds.md), so it is back.

**The case that is left is easier to reach than it was.** The old rule kept a starter silent for two slots, which let the open slot pass. Now it resumes in the round that it finds. One of 20,000 random scenarios
(seed 51018661) restarts everyone in the middle of a round, two with disks from a second before, and those two sign twice. A resumer could sit out that round too. That costs a skip at every such restart, which five slots do not hold
on slow links, and it closes nothing in principle. It was not built, and should be measured.
