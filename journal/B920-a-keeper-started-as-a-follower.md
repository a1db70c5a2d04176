# B920. A keeper that was started as a follower pruned its eras

**Fixed.** Found by a model's reading of the store.

**Cause.** Only a node's present key told it that others might have pruned on its copy. With the `[validator]` section removed, or with a new key, it pruned as any follower does.

**Fix.** The store notes which key runs on it. If that had a seat and a start has another or none, all that the store holds stays until `history forget`. For a store of an earlier release, a signing record beside it counts as such a key.

**Test.** `b920_a_keeper_that_is_started_as_a_follower_prunes_none_of_what_it_held`.
