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
        let change = Change { from, to: to.for_a_handover(), earliest: Slot(0), deadline: None };
        (0..4).for_each(|me| cluster.take(me, Input::Approve(Some(change))));
        assert!(cluster.run_until(MINUTE_MS, |it| it.status(0).chain.fees().least == least));
        cluster.chain = cluster.status(0).chain;
    }
    cluster.pay(0, 1);
    assert_eq!(cluster.status(0).pending, 1);
}
