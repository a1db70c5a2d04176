//! B931. A store that has gone back still has the later blocks, and no other may.

use tessel_protocol::Height;
use tessel_store::fs::Fs;

use crate::harness::{Cluster, MINUTE_MS};

const SLOT_MS: u64 = 4_000;

fn restart(cluster: &mut Cluster, me: usize) {
    cluster.cut_power(me);
    cluster.nodes[me].heals = true;
    cluster.start(me);
}

/// Validator 3 stops once it has a pack that the others then lose. They go on for a while, with payments, so that only they have
/// the later blocks.
fn lose_a_pack_that_only_one_behind_has(mut cluster: Cluster, slots: u64) {
    (0..4).for_each(|me| restart(&mut cluster, me));
    assert!(cluster.run_until(2 * MINUTE_MS, |it| it.status(3).chain.epoch().number > 0));
    cluster.run(SLOT_MS);
    cluster.cut_power(3);
    for _ in 0..slots {
        cluster.pay(0, 20);
        cluster.run(SLOT_MS);
    }
    (0..3).for_each(|me| restart(&mut cluster, me));
    cluster.run(SLOT_MS);
    let height = (0..3).map(|me| cluster.status(me).height).max().unwrap();
    for me in 0..3 {
        cluster.cut_power(me);
        cluster.nodes[me].files.remove("store/headers/000000000000".as_ref()).unwrap();
        cluster.start(me);
        assert_eq!(cluster.status(me).height, Height(0));
    }
    cluster.start(3);
    let goes_on = cluster.run_until(MINUTE_MS, |it| (0..4).all(|me| it.status(me).height > height + 5));
    assert!(goes_on, "{:?}", [0, 1, 2, 3].map(|me| (cluster.status(me).height, cluster.status(me).wait)));
}

#[test]
fn b931_validators_that_have_gone_back_take_up_their_own_later_blocks_with_no_second_restart() {
    lose_a_pack_that_only_one_behind_has(Cluster::with_epochs(8), 2);
}

#[test]
fn b931_that_holds_for_blocks_of_epochs_which_no_other_has_seen() {
    lose_a_pack_that_only_one_behind_has(Cluster::with_epochs(8), 18);
}
