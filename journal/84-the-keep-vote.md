# 84. The keep vote

2027-01-05. **Designed and model-checked, and not yet built.**

**The problem.** After a reboot, an exact image of an old disk looks like a power cut ([B2](B02-one-old-disk.md)). Its validator may have been locked on a block whose certificate nobody
who answers it has, and may have signed up to nine rounds further than they show. No rule for starting can tell, so the voting rules must leave less to forget.

**The design.** Two rules, on top of [the mirror](B01-a-third-of-old-disks.md).

1. **Keep.** Once its head is synced, a validator signs "I keep a justified block of this round or a later one". That binds to nothing, so S5, evidence and receipts do not change.
   A round is *held* once a quorum has said so, or once it is the source of any certificate. No vote is signed until its source is held. Whatever lock a validator forgets, one of any quorum then has a head as high.
2. **Skip out.** A validator that resumes with no mirror hears two thirds besides itself. It signs no source below their heads, and only skip votes up to nine rounds after their highest certificate.
   Its question says that it has no mirror, and those who answer "stalled" skip those rounds in whole runs.

**What is checked.** [Holding.tla](../spec/checks/Holding.tla) finds no offence while liars and old disks are under a third: with 4 validators, with 6 of which one lies, and with 7 and two old disks.
It finds one with any of seven clauses dropped, and with two old disks of 4. It stands on `Rules.tla` alone, and says nothing of progress.

**What is in place.** The rules track `held` by the sources of certificates ([B31](B31-a-lost-block-after-eight-skips.md)). The record has room for the highest keep vote, and `Signer::mirrored` says whether a start needs to skip out.

**Why the rest waits.** The keep vote adds two hops to every block. A trial of these two rules alone, on 1f00fe2 in the simulator, took finality on links of 1.9 s from 11.8 s to 17.4 s, and late recoveries from 2 of 480 to 57.
Sending votes to everyone on such links won that back, at 2 million deliveries in a slot among 1,200. So the two must be built together, with the other causes of late finality, and with an adversary that claims to have no mirror.

| Not taken | Why |
|---|---|
| Skipping out alone | It leaves the forgotten lock: two of the model's broken variants |
| Waiting whenever a certificate may be hidden | That is how every stall looks, so a power cut would need an operator |
| No resuming without a mirror | The same |
