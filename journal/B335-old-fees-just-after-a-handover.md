# B335. Just after fees fell, a node still asked for the old ones

**How it showed.** At one of three falls in the opening fee on a devnet, six runs of `tessel send --id`, and their repeats, were refused with `opening_fee_missing` within a second or two.
They had signed with the new fee. One was run again later, and paid once.

**Cause.** The pool looked at the epoch only when a block became final. If the closing block was settled before the next epoch was entered, the old fees held until that epoch's first block.

**Fix.** It also looks on entering an epoch. A client can still see the handover sooner, during the pause of under one old beat that comes before shorter beats.

**Test.** `b335_a_lower_fee_is_accepted_before_its_epoch_has_a_block`, which failed before.
