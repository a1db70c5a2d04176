# B111. A quick reboot on slow links

**Open.** On links of 1.999 s, a validator that the chain needs comes back with no mirror before the others have stalled. In [Timed](../spec/checks/Timed.tla), finality then took more than five slots in 20 of 24 plans,
and at most 23.1 s. After 8 s away, or on quick links, it was in time.

**The cause.** The first answers say "moving", so it resumes only after three or four hops. It then [sits out](84-the-keep-vote.md) nine rounds, which takes two skip certificates, and the next block takes four hops more.
Five slots hold ten hops.

**What shows it.** `cargo xtask spec B111` must find a late run. The other checks give just these plans a sixth slot. No mend has been tried.
