# B772. A home that was used again gave up the next chain's eras

**Fixed.** Found by a model that read the code.

It was not seen on a real node.

**Cause.** `data/forget-below` held only a height.

**Fix.** It names the chain too. Release bf61214a refuses such a note.

**Left.** A note of an earlier release names no chain, and still counts.

**Test.** `b772_what_another_chain_has_given_up_in_this_home_counts_for_nothing`.
