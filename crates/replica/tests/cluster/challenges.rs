//! B28: a validator finds its challenge in a final block only if it is with the chain.

use std::cell::RefCell;
use std::rc::Rc;

use tessel_consensus::Roster;
use tessel_protocol::Hash;
use tessel_replica::Input;

use crate::harness::{Cluster, MINUTE_MS};

pub fn draw(cluster: &mut Cluster, me: usize, others: Vec<Hash>) -> Hash {
    let own = Hash::of("challenge", &(cluster.now, me));
    cluster.take(me, Input::Challenges { own, others });
    own
}

#[test]
fn challenges_are_met_within_a_slot_beside_transfers_and_never_by_a_replay() {
    let (mut cluster, followers) = (Cluster::healthy(4), Hash::of("follower", &0));
    cluster.pay(0, 20);
    let drawn = [0, 1, 2, 3].map(|me| draw(&mut cluster, me, vec![followers]));
    let are_met = |it: &Cluster| (0..4).all(|me| it.status(me).met == Some(drawn[me]));
    assert!(cluster.run_until(cluster.chain.slot_ms(), are_met));
    assert!((0..4).all(|me| cluster.status(me).trails.first_of(&[followers]).is_some()));

    let (missed, behind) = (Rc::new(RefCell::new(Vec::new())), cluster.status(0).height);
    let kept = Rc::clone(&missed);
    cluster.link = Box::new(move |from, to, message| {
        kept.borrow_mut().extend((to == 0).then(|| (from as u16, message.clone())));
        from != 0 && to != 0
    });
    for more in 1..=4 {
        draw(&mut cluster, 1, Vec::new());
        assert!(cluster.run_until(MINUTE_MS, |it| it.status(1).height > behind + more));
    }
    draw(&mut cluster, 0, Vec::new());
    missed.take().into_iter().for_each(|(from, message)| cluster.tell(0, from, message));
    assert!(cluster.status(0).height > behind && cluster.status(0).met == Some(drawn[0]));
}

/// B134. No round looks late to it, so the rules measure no hop until it leads.
#[test]
fn a_validator_whose_uplink_alone_is_slow_reaches_the_leaders_in_time() {
    let mut cluster = Cluster::healthy(31);
    let (roster, round) = (Roster::new(&cluster.chain), cluster.status(0).round);
    let next_turn = |me: &usize| (0..).find(|&later| roster.leader(round + later).index() == *me);
    let (me, slot_ms) = ((0..31).max_by_key(next_turn).unwrap(), cluster.chain.slot_ms());
    // Until the strikes of the chain's first, skipped rounds are gone, everyone measures the hop.
    cluster.run(8 * slot_ms);
    cluster.nodes[me].uplink_ms = 1_950;
    cluster.run(6 * slot_ms);
    for _ in 0..3 {
        cluster.run(900);
        let own = draw(&mut cluster, me, Vec::new());
        assert!(cluster.run_until(3 * slot_ms / 2, |it| it.status(me).met == Some(own)));
    }
}
