# B129. Archives that followed each other never caught up, and lost every body that was on offer

**How it showed.** Two archives each named a validator and the other, and came too late for one body. Both stayed `catching_up`, while the validator pruned all 799 later bodies. So did one that named itself.

**Cause.** A follower passed over a body only once every upstream had said that it had pruned it. One that is itself waiting for that body says nothing.

**Fix.** While an archive waits for a denied body, it asks the silent once in a slot how far their bodies go. One that twice gives the same lower height counts as lacking it. A follower that prunes does the same, but gives the upstream 30 slots, since it never goes back. No message is new.
An archive also waits no more than an hour for an upstream that says nothing at all. It goes back for what it has passed over ([B10](B10-an-archive-passes-over-bodies.md)), so that costs no body which that upstream still has when it returns.

**Test.** `an_archive_does_not_wait_for_an_upstream_that_is_held_up_at_the_same_body` and the one after it, in the replica's `sync`.

**Cost.** One small request to each silent peer in each slot of the wait.

**Left.** During that hour the other upstreams prune an hour of later bodies.

**Attacked.** The three scripts then caught up within 8 s. An independent tester found that followers which are no archives still waited for each other, until they were 512 blocks behind. That is mended.

**Found by** an independent tester of the store and catching up.
