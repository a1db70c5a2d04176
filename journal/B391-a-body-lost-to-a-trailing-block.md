# B391. A body lost to a trailing block

**Fixed.** In seed 6 of `explore --seats`, two honest validators no longer held a final block of 99 transfers. It was an epoch's first, and had the round and the height of a block that had trailed the closing one.

**Cause.** A latecomer polled in the closed epoch, and so asked for the trailing block's body. The store found that header in the handover, and then looked its body up by round, which gave the final block's.
Its length was not the header's, so the check from [B276](B276-two-bodies-at-one-offset.md) took it for damaged and gave it up. Keepers fetched it again, and others did not. Any chain with a handover could meet this, and any peer could cause it.

**Fix.** A trailing block has no final body. `b391_a_request_for_a_trailing_block_does_not_cost_the_final_one_of_its_round_its_body` fails without that.
