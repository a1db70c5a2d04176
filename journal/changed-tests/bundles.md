# Tests that changed when the numbers of orders came in bundles

| Test | Old | New | Why |
|---|---|---|---|
| `the_state_is_whole_only_with_every_run_and_a_crowded_chunk_comes_by_pages` | Runs are asked for as soon as their page is here | The same runs are asked for once the group's pages are here, and a bundle has gone unanswered for a second | Runs are now only for peers of 0.4.0 |
| `a_run_out_of_its_place_is_not_taken_and_shows_a_liar` | The false run comes after one round of answers | After two | Numbers are expected once a whole group of pages is here |
| `a_newcomer_knows_every_order_that_pruned_blocks_paid` | It takes several requests for runs | The same from an upstream that gives no bundles. From any other it takes none | The same |

**Read again** by an independent test, by a model, which found all three as strict as before. The third allowed one request where this table says none, and now allows none.
