# B92. The SDK's feed never passed a long stretch that came just after a short one

**How it showed.** One page of the feed held the end of a stretch of ten blocks, and the start of one that took its only node more than one turn to send. The same pages of headers were fetched for ever, and no deposit was credited.

**Cause.** [B36](B36-a-long-stretch-without-finality.md) gave each node a place for one run. A turn that ends drops its page of blocks, so the next began with the short run again, which pushed out what had come of the long one.
Receipts from another stretch did the same.

**Fix.** A node's runs of the last ten minutes are kept too, up to `maxDescendants` headers together.

**Test.** The one named B92, in `sdk/test/stretch.test.ts`.

**Cost.** A liar can make the SDK hold twice as many headers. The Rust client still has one run for each node. By reading that costs it only time: its feed takes a block at a time, and its other calls have no turns.

**Attacked.** By reading. Two runs never push each other out, and a liar reaches only its own room. A third can push out the least recent, if the other two hold over `maxDescendants` together, which takes 36 hours of stretches by default.

**Found by** a fresh audit of the clients.
