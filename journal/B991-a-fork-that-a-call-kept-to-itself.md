# B991. The queue threw `Forked`, and told no other node

**Found by** a reading of the SDK, by a model.

**How it showed.** One of a queue's nodes had halted, and proved a fork. `pay` threw `Forked`, and the queue's other nodes were not given the proof, so their branch went on. `send`, `account`, `history` and the client's other calls did the same.

**Cause.** Only feeds and watches handed evidence in.

**Fix.** Every call of the client that ends at a fork first offers the proof to all its nodes. Calls that end together share one offer. The Rust client did so already.

**Cost.** If a node hangs, `Forked` comes up to 4 s later.

**Test.** B991 in `sdk/test/lookout.test.ts`. It fails without the fix.
