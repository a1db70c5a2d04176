# B420. Abandoned parts counted as slowness

**Fixed.** A leader proposes no more than it has lately executed in an eighth of a slot, once rounds have been lost. The time for a block included all that went into its round's parts, whether or not the body had them.
So three colluding leaders, each with 600 kB of parts and then another body of 25 kB, could make a validator seem many times slower than it is, just as it had their backlog to clear. It was found by reading.

**Fix.** Only the parts that the body begins with count. `work_on_parts_is_kept_only_if_the_block_has_them_in_that_slot_and_never_changes_its_verdict` fails without that.
