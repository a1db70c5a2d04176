# B728. The SDK's feed credited a private branch, though another of its nodes showed the other

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** With two healthy nodes on two branches, it credited 900,000,000 from the first and said nothing.

**Cause.** It asked the others only for evidence, of which honest nodes had none.

**Fix.** Before it yields a page, it asks each other node for its header at the lower of the two heights. If that differs, it fetches and verifies the block, and then stops and searches for the culprits. That costs two more requests to each node for a page.

**What is left.** A node that has not yet passed the fork's height shows nothing.

**Test.** B728 in `sdk/test/forks.test.ts`. Seen to fail without the fix.
