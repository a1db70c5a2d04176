# B632. Final blocks that only leavers held were never fetched again

**Fixed.** Found by an independent test of epochs, by a model.

**Seen.** Four keys were changed at four handovers in a row. The new validators denied the blocks of over a third of the payments, which the old nodes still held.

**Cause.** A validator's replica talks only to those who have seats.

**Fix.** At first a validator asked only its own upstreams, so an operator had to list whoever had the block. Now [followers hand blocks back](351-handing-old-blocks-back.md), and validators also ask the keys that have left in the last 31 epochs.

**Tests.** The three `b632_` tests of the node: one for an upstream, one for an archive two links away, and one for a leaver with no upstream.
