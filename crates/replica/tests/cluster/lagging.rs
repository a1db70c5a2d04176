//! A validator that falls behind the three others, who go on.

use tessel_replica::{Event, Input, Message, Phase};

use crate::harness::{Cluster, MINUTE_MS};

#[test]
fn b2200_a_clock_that_is_set_back_does_not_prolong_the_wait_for_a_batch() {
    let mut cluster = Cluster::with_lanes();
    cluster.run(5_000);
    cluster.link = Box::new(|_, to, message| to != 0 || !matches!(message, Message::Lane(_)));
    cluster.pay(1, 200);
    let is_paying = |event: &Event| matches!(event, Event::Seen { transfers: 1.., .. });
    assert!(cluster.run_until(MINUTE_MS, |it| it.nodes[0].events.iter().any(is_paying)));
    cluster.nodes[0].clock_behind_ms = 15_000;
    cluster.take(0, Input::ClockSet { by_ms: -15_000 });
    assert!(cluster.run_until(MINUTE_MS, |it| it.status(1).pending == 0));
    let height = cluster.status(1).height;
    assert!(cluster.run_until(4_000, |it| it.status(0).height >= height));
}

#[test]
fn b2202_on_a_quiet_chain_a_node_stops_answering_two_slots_after_it_knows_that_it_is_behind() {
    let mut cluster = Cluster::with_lanes();
    cluster.run(5_000);
    cluster.nodes[0].is_slow_to_sync_blocks = true;
    assert!(cluster.run_until(MINUTE_MS, |it| it.status(0).anchored > it.status(0).height + 1));
    cluster.run(2 * cluster.chain.slot_ms() + 1_000);
    assert_eq!(cluster.status(0).phase, Phase::CatchingUp);
}
