# B252. A deleted pack of headers was not fetched again

**Fixed.** Found by [the test of disks](116-disks-as-an-operator-meets-them.md), by a model.

**Seen.** The loss of the first pack stopped every start, and any other gave 500 for its blocks.

**Cause.** A pack mends one bad page under each of its two parities. Beyond that its headers are a hole in the middle of the chain, and a node could fill only one at the bottom.

**Fix.** A running node reads a page that is beyond repair as empty, if its pack is before the applied tip's. A header that is then missed marks a hole, and its bodies count as lost. The replica fills the hole from above, as behind a checkpoint, and a fold writes the pack anew. Tools still report the damage.

A pack from the newest snapshot on cannot be a hole, since the state rests on it. A start then goes back to the last header before it that has its own certificates, reopens that epoch, and catches up as from an old copy. Later packs and all bodies stay.
The only validator of a chain catches up from its upstreams, and without any it changes nothing.

**Tests.** The `b252_` tests of the store, the replica and the node. That of the store's going back replaces `known_b252`.
