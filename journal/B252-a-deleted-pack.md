# B252. A deleted pack of headers is not fetched again

**Open.** Found in [entry 116](116-disks-as-an-operator-meets-them.md).

**Cause.** A pack mends one bad page under each of its two parities. Beyond that its headers are a hole in the middle of the chain, and a node can fill only a hole at the bottom, behind a checkpoint.
The loss of the first pack stops every start, and any other gives 500 for its blocks. Both name the damage, and neither gives a wrong answer.

**Idea.** Fill any hole downward from the header above it, as behind a checkpoint. It was not tried.
That alone would not do. A pack also has the places of its bodies, so those must count as lost, and the manifest must forget the pack before a fold can write it again.

**Test.** `known_b252`.
