# B638. The next start undid an import

**Fixed.** Found by an independent test of the operator's tools, by a model.

A follower pruned the imported bodies three seconds after it started.

**Cause.** Nothing told the node that they were wanted.

**Fix.** An import notes its heights in `store/imported` before it writes them, and their eras are pruned only after `forget`. Refusing such imports was the other way, but the manual promises them on any node.

**Test.** `b638_b777_what_is_imported_stays_on_a_node_that_prunes_until_it_is_given_up`.
