//! Fees across a handover.

use tessel_protocol::{Change, Fees, Parameters, Slot};
use tessel_replica::Input;

use crate::harness::{Cluster, MINUTE_MS};

#[test]
fn b335_a_lower_fee_is_accepted_before_its_epoch_has_a_block() {
    let mut cluster = Cluster::healthy(4);
    for least in [5, 2] {
        let from = *cluster.chain.parameters();
        // With more beats the epoch is entered only after a pause, and so after its origin was settled.
        let to = Parameters { fees: Fees { least, ..from.fees }, blocks_per_slot: 8 - least as u8, ..from };
        let change = Change { from, to: to.for_a_handover(), earliest: Slot(0), deadline: None, share: None };
        (0..4).for_each(|me| cluster.take(me, Input::Approve(Some(change))));
        assert!(cluster.run_until(MINUTE_MS, |it| it.status(0).chain.fees().least == least));
        cluster.chain = cluster.status(0).chain;
    }
    cluster.pay(0, 1);
    assert_eq!(cluster.status(0).pending, 1);
}

/// Four validators that have just stored a handover from one beat in a slot to twenty, with a fee of 2 in place of 5.
fn in_the_pause() -> Cluster {
    let mut cluster = Cluster::mirrored(4);
    for (least, blocks_per_slot) in [(5, 1), (2, 20)] {
        let from = *cluster.chain.parameters();
        let to = Parameters { fees: Fees { least, ..from.fees }, blocks_per_slot, ..from };
        let change = Change { from, to: to.for_a_handover(), earliest: Slot(0), deadline: None, share: None };
        (0..4).for_each(|me| cluster.take(me, Input::Approve(Some(change))));
        let closed = cluster.chain.epoch().number;
        assert!(cluster.run_until(MINUTE_MS, |it| (0..4).all(|me| it.store(me).handover(closed).is_some())));
        cluster.chain = cluster.store(0).follow(&cluster.chain).unwrap().into();
        if least == 5 {
            cluster.run(MINUTE_MS / 4);
        }
    }
    assert_eq!(cluster.status(0).chain.fees().least, 5, "there is no pause");
    cluster
}

#[test]
fn b830_a_lower_fee_is_accepted_as_soon_as_its_handover_is_served() {
    let mut cluster = in_the_pause();
    cluster.pay(0, 1);
    assert_eq!(cluster.status(0).pending, 1);
}

#[test]
fn known_b830_a_quorum_that_restarts_in_the_pause_takes_the_chain_ahead_of_the_clocks() {
    let mut cluster = in_the_pause();
    let height = cluster.status(0).height;
    for me in 0..4 {
        cluster.cut_power(me);
        cluster.start(me);
    }
    assert!(cluster.run_until(MINUTE_MS, |it| it.status(0).height > height));
    let ahead_ms = cluster.chain.time_of(cluster.status(0).final_beat).since(cluster.now);
    assert!(ahead_ms > 1_000, "B830 seems to be mended: the first block is dated {ahead_ms} ms ahead");
}
