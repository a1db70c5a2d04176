# Tests of archives that changed when eras got keepers

A second reader made this list from the changes themselves, and then compared it with [their author's](history.md). An archive used to withhold its vote until it had its bodies. Now keepers hold every era, so the tests of that wait are gone.

| Old | New | Verdict |
|---|---|---|
| In `lab/catching_up`: a needed archive has its bodies before its vote lets peers prune, also if some are pruned already | `a_needed_archive_votes_at_once_and_loses_no_body_by_that` | Stricter. It must end with every body of the chain |
| Those with wiped peers who deny bodies, and `known_b137` | `an_archive_gets_bodies_whose_only_holders_are_away_while_a_quorum_goes_on` | Stricter. The four timings are the same, and the one that lost bodies no longer may |
| B163, a restart on the way back, and `known_b52` | `an_archive_that_lacks_bodies_never_holds_the_chain_up` | As strict or more: 8 s for each recovery, and every body |
| B168 | `an_archive_that_restarts_just_after_its_snapshot_goes_on_with_its_bodies` | **Was weaker.** It failed under the old load, which was then ended early. `known_b245` has that load again, and requires every body. What failed is [B245](../B245-a-thin-link-after-a-stall.md), which is older than keepers |
| Nonces that take several requests, with half of their pages lost | A client's pruned block, with a third of its pages lost | That left out an archive's own fetching, so `an_archive_puts_large_bodies_together_though_a_third_of_its_datagrams_are_lost` is new |
| A follower that is an archive waits an hour for a silent upstream | It goes on, and takes that upstream's bodies when it returns | As strict: it ends with no hole |
| A follower gave up on a body only when every upstream had denied it | Also 30 slots after one has | Weaker, by design. It fetches such a block for its clients afterwards |
| `storm`: an archive never passes over bodies | Every archive ends with all that is on offer | As strict about the outcome |
| B169, B174, and the archive's patience | None | They tested only the wait |
| The lab's checker excused any body below `keep_bodies` | It requires old bodies of their keepers, and of the chain | Stricter |
