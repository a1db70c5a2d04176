//! A store keeps the certificates of abandoned blocks, and not their headers.

use tessel_replica::MAX_PIECES;

use crate::follower::{ARCHIVE, Follower};
use crate::history::History;
use crate::{MINUTE_MS, usual};

/// Rivals on one parent are justified too late to be built on, and the block that wins comes far later.
/// They must not use up a poll's answer, since no other request reaches that far.
#[test]
fn a_newcomer_gets_past_abandoned_blocks_that_a_long_stall_follows() {
    for last_finalized in [10, 2] {
        get_past_rivals_after(History::new(usual(), 10, |height| height <= last_finalized));
    }
}

fn get_past_rivals_after(trunk: History) {
    let mut live = trunk.clone();
    (3_000..3_003).for_each(|round| live.add(round, true));
    let rivals = (11..11 + MAX_PIECES as u32).map(|round| {
        let mut rival = trunk.clone();
        rival.add(round, false);
        rival
    });
    let first_after_stall = History { blocks: live.blocks[..11].to_vec(), ..live.clone() };
    let mut witness = Follower::new(&live, 1, ARCHIVE);
    for history in rivals.chain([first_after_stall, live.clone()]) {
        let upstream = history.store();
        witness.run(5_000, |_, request| history.answer(&upstream, request));
    }
    assert_eq!(witness.height(), 13);

    let mut newcomer = Follower::new(&live, 1, ARCHIVE);
    newcomer.run(MINUTE_MS, |_, request| live.answer(&witness.store, request));
    assert_eq!(newcomer.height(), 13);
}
