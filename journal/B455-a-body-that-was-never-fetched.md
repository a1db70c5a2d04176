# B455. A miscoded part barred fetching the body

2027-01-09. Fixed. Found by reading.

**The fault.** A body is not fetched while its parts wait only for workers. That was judged by whether each part had enough shards. But a part whose shards do not fit together has enough, and never arrives.
So a leader could give most validators its true outline, and the rest one with such a part. Those would not fetch the justified block until three rounds later, and could neither lead nor vote on it meanwhile. The cost in seconds was not measured.

**B456, on the same spot.** A part that was rebuilt while a peer's false outline omitted it was thrown away. Once the leader's outline came, the round was stuck in the same way. So a peer could do this to an honest leader's body.

**The fix.** A round counts as being joined only while a worker really has a job of it, and every rebuilt part is kept. A flag for miscoded parts would have mended only the first case.

**Tests.** `b455_a_part_whose_shards_do_not_fit_together_does_not_bar_fetching_the_body` and `b456_a_part_that_comes_while_a_peers_outline_omits_it_is_kept_for_the_leaders`.
Neither was run without the fix. The first reports the failed rebuilding by hand. The lab's `false_parts` lies only in its lists, and should learn to miscode a part.
