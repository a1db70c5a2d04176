# B956. The runbook's move of a validator left two files behind

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Cause.** Its list lacked `data/forget-below` and `data/checkpoint.json`. Without the first, the new node fetches again the eras that were given up. Without the second, a newcomer that soon loses its store needs an upstream.

**Fix.** The move and the backup name both.

**Test.** `the_guides_move_carries_the_peers_addresses_and_merges_no_stores`.
