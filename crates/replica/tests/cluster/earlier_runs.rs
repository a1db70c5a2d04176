//! A validator cannot read the batches that its seat packed before it started.

use tessel_protocol::{Checkpoint, ValidatorId};
use tessel_replica::{Event, Message};

use crate::harness::{Cluster, MINUTE_MS};

/// How long the first validator takes to execute the first block of its earlier run's batches, unless it leads that itself.
fn delay_ms(idle_ms: u64) -> Option<u64> {
    let mut cluster = Cluster::with_lanes();
    cluster.run(idle_ms);
    // Only it gets parcels, and no block is made of them before it has started again.
    cluster.link = Box::new(|_, to, message| match message {
        Message::Lane(tessel_lanes::Message::Parcel(_)) => to == 0,
        Message::Lane(_) => true,
        _ => false,
    });
    cluster.pay(0, 200);
    cluster.run(3_000);
    cluster.cut_power(3);
    cluster.cut_power(0);
    cluster.nodes[0].events.clear();
    cluster.link = Box::new(|_, _, _| true);
    cluster.start(0);

    let seen = |it: &Cluster| {
        it.nodes[0].events.iter().find_map(|event| match *event {
            Event::Seen { checkpoint, proposer, transfers: 1.., .. } => Some((checkpoint, proposer)),
            _ => None,
        })
    };
    let has_executed = |it: &Cluster, block: Checkpoint| {
        let is_it =
            |event: &Event| matches!(event, Event::Executed { checkpoint, .. } if *checkpoint == block);
        it.nodes[0].events.iter().any(is_it)
    };
    assert!(cluster.run_until(MINUTE_MS, |it| seen(it).is_some()));
    let ((block, _), since) = (seen(&cluster).filter(|it| it.1 != ValidatorId(0))?, cluster.now);
    cluster.run_until(5_000, |it| has_executed(it, block));
    Some(cluster.now.since(since))
}

#[test]
fn b1565_a_block_that_cites_a_validators_earlier_run_is_fetched_at_once() {
    let delays = Vec::from_iter((5..9).filter_map(|seconds| delay_ms(seconds * 1_000)));
    assert!(delays.iter().any(|&ms| ms > 0) && delays.iter().all(|&ms| ms < 300), "{delays:?}");
}
