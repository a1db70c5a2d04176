# B32. A needed starter never fetched its peers' head, so the chain stopped

**How it showed.** Two justified blocks had one parent, and the higher was lost. The starter's peers were stalled at the lower, which it never asked for, so it never resumed.

**Cause.** Only the branch of the highest certified block was fetched. And past eight justified blocks, polls asked only for what followed the highest, so even the lower header might never come.

**Fix.** Every branch of justified blocks above the head is fetched (`tips`). After a long run, polls go from the head and from the highest block by turns.

**What that brought to light.** A block that was asked of one peer twice, with its body and without, counted for the newer request, so a follower could drop the same body for ever.
An answer now counts only for a request of its own kind. `a_snapshot_takes_no_final_body_off_the_disk` fails without that.

**Test.** `a_starter_fetches_the_head_of_its_peers_while_a_higher_block_is_lost`, in `cluster`.

**Cost.** A lost block is asked for until another is justified above it, as before.

**Attacked.** An independent attack found that `cluster`'s tests pass without the polls from the head. `a_justified_block_below_a_lost_one_is_found_after_a_long_run`, in `sync`, fails without them.
With `tips` taken out, `explore --blackouts` stops the chain in 1 of 600 seeds from 1,000,000, and in 1 of the first 200. It does not draw the long run that the polls are for.

**Found by** the audit of halts, at 1f00fe2.
