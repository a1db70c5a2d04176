# B765. An old release made a second store in a migrated home

**Fixed.** Found by the work in [entry 116](116-disks-as-an-operator-meets-them.md).

Release bc055182 started with an empty store, and this one then refused the home.

**Cause.** That release looks only for its own folder.

**Fix.** It begins by removing a folder `draft`, so a node leaves a file of that name. A file named `fjall` would have stopped bf61214a too.

**Left.** The old release's error says only that something is not a directory.

**Test.** `b765_a_release_that_cannot_read_the_store_cannot_make_another_beside_it`.
