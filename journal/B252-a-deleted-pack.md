# B252. A deleted pack of headers was not fetched again

**In part.** Found by [the test of disks](116-disks-as-an-operator-meets-them.md), by a model.

**Seen.** The loss of the first pack stopped every start, and any other gave 500 for its blocks.

**Cause.** A pack mends one bad page under each of its two parities. Beyond that its headers are a hole in the middle of the chain, and a node could fill only one at the bottom.

**Fix.** A running node reads a page that is beyond repair as empty, if its pack is before the applied tip's. A header that is then missed marks a hole, and its bodies count as lost. The replica fills the hole from above, as behind a checkpoint, and a fold writes the pack anew. Tools still report the damage.

**Left.** A pack from the newest snapshot on still needs the operator. Certificates of abandoned blocks do not come back. The old files of those bodies stay until their era is pruned. With no peer the blocks stay unavailable. `known_b252` shows the first of these.

**Tests.** The two `b252_` tests, both seen to fail without the fix.
