# B126. A validator that was moved by the guide was cut off, if its peers had moved before

**How it showed.** Four validators moved one after another. The last stayed `starting` for good, in 3 runs of 3, and with one down the chain stalled.

**Cause.** The guide did not carry `data/addresses`. The mover knew only its peers' old addresses, and they knew only its old one.

**Fix.** The move and the backup carry that file, and the guide says what to do without it.

**Test.** `the_guides_move_carries_the_peers_addresses_and_merges_no_stores`, in the CLI's `founding`, runs the guide's own lines.

**Cost.** None.

**Attacked.** By the new guide, an independent tester's four moves voted again within 15 s. The advice for a node without that file failed if an old one had been restored, and now says to delete it.

**Found by** an independent tester of the operator's tools.
