# B276: two bodies at one offset

**Fixed.** With twenty beats, seed 113 of the unscripted adversary left one honest validator with a store that did not open: "the state at height 127 does not
match its header". The other three had the same chain, and theirs opened.

I first suspected the power cut in that seed, and then two proposals in one round. The traces ruled the second out. Printing every stored body showed
that an empty final block, at height 48, had the 35 kB of an abandoned block of the next round.

A fold moves bodies from the log to their era, and noted each move under the body's offset and height. An empty body takes no room, so it has the same offset as
the next one in its frame. If that was a rival at the same height, both got the place that was noted last, with its checksum. So a final block could gain a body,
or lose its own. It needs two rivals in one write, which short beats make likelier, but any pace allows.

Moves are now noted under the whole old place. `an_empty_block_and_its_rival_keep_their_own_bodies_through_a_fold` fails without that.

A store that already has such a body finds it when it is read, since its length is not the header's. It then counts as damaged, and is fetched again.
That check has no test of its own: I saw it fire in the test above, with the mend left out.

A few commits later the seed passed by itself, since timings had moved. It was traced on the commit where it failed.
