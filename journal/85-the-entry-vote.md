# 85. The entry vote

2027-01-05.

**The problem.** With [the keep vote](84-the-keep-vote.md), a validator that resumed with no mirror sat out nine rounds, and the others had to agree to skip them all. That *skip-out* was patched three times, gave colluders a lie to tell
([B82](B82-a-plea-to-half.md)), and was still late on slow links: [B79](B79-a-quick-reboot-on-slow-links.md), [B80](B80-needed-while-sitting-out.md) and [B83](B83-restarts-in-a-skip-out.md). So the design changed.

**Why nine.** A skip certificate may lie eight rounds past any that its signers hold, and be known to one validator. That one could then vote in a round of which no answer would tell.
After a justified block it cannot, since the keep votes show that a quorum has got there.

**The design.** The same now holds after a skip (S10): a quorum must say that it has entered the round before anyone votes for its block. A resumer so sits out only the round that it finds, and needs nothing special of the others.
The skip-out is gone, with its question, its rest and its reminders.

Proposals do not wait for that quorum, which would cost a hop after every skip. So such a resumer still leads none of the nine rounds. Its answers to pings say so, and L9 skips those rounds as a dead leader's.

| Smaller changes, each from a traced run | Bug |
|---|---|
| A resumer may finalize the round before the one that it finds. It votes to skip that one as soon as it has voted in it | [B55](B55-one-restart-on-slow-links.md) |
| A late certificate makes validators wary only if a block has passed over it | B55 |
| Each round of a run gets a skip vote, and the last is repeated too | B83 |
| One that catches up in small steps counts as having been behind | [B54](B54-late-with-nobody-byzantine.md) |
| A block that passes over the head on slow links gets no vote, which would forfeit finalizing the head | B54 |
| Only the next leader goes on counting a skipped block's votes, and waits only for recent ones | B54 |
| With a hop of over 1.5 s, a round whose header has come allows no time for the leader to fetch | B79 |

## What it costs

FIGURES

Each round after a skip takes one more vote, one more sync of the record, and about eight more deliveries for each validator, or one to everyone in a hurry. Its block gets votes up to two hops later.
The wire has version 3.

| Not taken | Why |
|---|---|
| Answers that name the sender's highest skip vote | A resumer would still sit out two rounds or more, so the others would have to be asked to skip them |
| Leaders that wait for the entry certificate | A hop after every skip, to save one after a power cut of all |
| Sending open votes again to whoever begins to hurry, or after a leader's call | Neither made a late run of 300 timely |
