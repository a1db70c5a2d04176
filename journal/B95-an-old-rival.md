# B95. `send` never ended for a transfer whose nonce was used over 16 slots before

**How it showed.** A node said `nonce_used`, and would not prove it unless the client named the rival. The SDK's `send` then asked for ever, and `tessel send --nonce`, run again after a minute, said that nothing was proved.
It takes no delay of the client's: a stretch without finality makes a rival that old as it becomes final. On real validators with such stretches, 13 calls never ended before the fix, and none after.

**Cause.** `/v1/failures` searched the latest 16 slots for a rival. Since [B8](B08-paid-is-denied.md) a node says `nonce_used` only once it has found the rival by its index, so it had the proof in hand.

**Fix.** It gives that rival, and the search is gone.

**Tests.** `b95_a_rival_that_is_not_named_is_found_however_old_it_is` and the one after it, in the node's `api`.

**Cost.** A rival in a block that the node applied with 1f00fe2 or earlier must be named, however recent it is. A pruned one takes an archive, as before.

**Attacked.** By reading. A transfer that was itself paid is never given as its own rival, and a node that lacks the block says so. No test had a wrongly named rival refused any more, and now one does.

**Found by** a fresh audit of the clients.
