# B82. A false "I have no mirror" to half of the honest left only the colluders their rounds

**How it showed.** With 13 colluders of 40 on `world`, 3 of 120 recoveries from a partition were late, and took up to 24.5 s. Without the false question the longest took 8.6 s. Only the first build of [the keep vote](84-the-keep-vote.md) had this.

**Cause.** Those who skipped out voted at once to skip each of the nine rounds. With the colluders they were a quorum. So the colluders joined in for each honest leader, and dragged their own rounds out.

**Fix.** Only the furthest round gets a vote at once. None of those runs is late now, and the longest took 8.2 s. It costs time when honest validators disagree on the furthest round: [B83](B83-restarts-in-a-skip-out.md).

**Test.** `a_false_plea_to_half_of_the_honest_does_not_leave_only_the_colluders_their_rounds`, in `lab/tests/rounds.rs`. Each of its seeds was late before the fix.

**What a false question can still do.** It lets colluders pass over an honest leader to one of their own. `sabotage` now does that. On `world` none of 420 recoveries was late, but the longest took 19.9 s.
On slow links 62 of 144 were late, and took up to 88 s. Without the new messages it was 51, and 97 s, and at aa2c5ed 63, some beyond 120 s.
