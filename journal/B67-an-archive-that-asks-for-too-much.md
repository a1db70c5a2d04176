# B67. An archive that follows could stay in `catching_up`, asking for pruned bodies

**Seen.** With a whole replica in memory, an archive came back some hundreds of blocks too late for its only upstream, and the answers for its next body were lost for 20 s. After that
all were given, and it still took no snapshot. It has not been seen on real nodes. The three stalls there that led to it were most likely a wait for a flush that nobody had asked for: one was traced to that, and [B13](B13-a-stuck-engine.md)'s fix has since been mended.

**Cause.** Only a denial of the *next* body leads to a snapshot. But the archive asked for up to 512 bodies at once, those that were tried least first, and its link carries 16 requests and drops the rest.
A request for a pruned body never ends, so the same ones took the link at every try, and the next body, which had been tried most, always came last.

**Fix.** Once a follower has lacked the same next body for two slots, it asks for that one alone, as it already did on its way back ([B10](B10-an-archive-passes-over-bodies.md)).

**Test.** `it_takes_a_snapshot_though_more_bodies_are_pruned_than_its_link_takes_requests`, in `crates/replica/tests/sync/passed.rs`. Without the fix, the archive stays at its old height.

**Cost.** While one body is that late, a follower fetches none ahead of it.

**Attacked.** By reading only, an independent attack found that a lost block can hold a follower back, but not for good. Every branch's body at the awaited height is asked for. But if the lost block's round is
later than its sibling's, as in [B32](B32-a-starter-lacks-its-peers-head.md), it stays the one awaited, and the sibling's descendants are not fetched. That ends when the sibling or one of them is final, which takes only headers and certificates, and drops the lost block.
A final body that is lacking is always the lowest, so none is held back. After a long stretch without finality, such a follower has all of that stretch still to fetch. Validators are not affected.

A second attack asked whether it can keep a needed validator from catching up in a stall. It cannot: validators never narrow, archives among them, and fetch nothing from followers.
`only_a_follower_asks_for_a_late_body_alone` now pins that, and `a_lost_block_holds_a_follower_back_no_longer_than_finality` runs the follower's case.

**Found by:** not recorded.
