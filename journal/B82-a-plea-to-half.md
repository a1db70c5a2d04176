# B82. A false "I have no mirror" to half of the honest left only the colluders their rounds

**How it showed.** With 13 colluders of 40 on `world`, 3 of 120 recoveries from a partition were late, and took up to 24.5 s. Without the false question the longest took 8.6 s. Only the first build of [the keep vote](84-the-keep-vote.md) had this.

**Cause.** Those who skipped out voted at once to skip each of the nine rounds. With the colluders they were a quorum. So the colluders joined in for each honest leader, and dragged their own rounds out.

**Fix.** Only the furthest round gets a vote at once. None of those runs is late now, and the longest took 8.2 s. It costs time when honest validators disagree on the furthest round: [B83](B83-restarts-in-a-skip-out.md).

**Since.** [The entry vote](85-the-entry-vote.md) has replaced the skip-out, so there is no such question any more. `colluders_who_rush_skips_after_a_split_do_not_leave_only_themselves_their_rounds`, in `lab/tests/rounds.rs`, keeps the seeds that were late.

**Found by** an independent attack on the keep vote.
