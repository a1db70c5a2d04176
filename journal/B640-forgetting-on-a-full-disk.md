# B640. `history forget` freed nothing on a full disk

**Fixed.** Found by an independent test of the operator's tools, by a model.

It reported success, and every start then ended for lack of room.

**Cause.** Pruned eras were removed only after a fold, which needed room.

**Fix.** A fold removes them first too, and a start removes those that were given up before it writes anything. `forget` itself removes them only if there is no room for its note. Always doing so would be simpler, but a slip could then not be undone before the next start.

**Left.** If the eras have their own disk and the main one is full, forgetting cannot help, and fails.

**Test.** `b640_an_era_that_is_pruned_makes_room_for_the_fold_that_waits`. The start's part needs a small disk, so it was tried only with a script.
