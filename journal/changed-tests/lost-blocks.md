# Tests of lost blocks

| Test | Old | New | Why |
|---|---|---|---|
| `b475_a_transfer_whose_block_cannot_be_read_is_not_called_unknown` | A node that is no archive says `history_unavailable`. An archive may not call another id unknown | Any node says `busy`, until the block is given up. That holds after the next write, and for a transfer that is sent again. Any node calls another id unknown | [B740](../B740-a-lost-block-is-passed-over.md). The index still covers the block. `b740_no_transfer_is_called_unknown_while_a_lost_block_is_not_in_the_index` has the case where it does not |
| `known_b252` | A deleted pack gives an error | Its headers can be filled in. A tool still gets the error | [B252](../B252-a-deleted-pack.md) is fixed |
| The test of registries in `store/tests/snapshots.rs` | One flipped bit loses a registry | It takes one in each copy | [B747](../B747-a-rotten-registry.md) |
| `it_fetches_what_any_upstream_still_has_names_the_rest_and_takes_that_when_it_turns_up` | It read the field `lacking` | It calls the method, and expects the same | The status no longer has a copy |

No second reader has checked these yet.
