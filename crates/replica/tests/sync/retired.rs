//! E13: a node that has lost its store, and kept the evidence of a fork by keys that have left.

use std::sync::Arc;

use tessel_protocol::{Evidence, Offence, ValidatorId, fixture};
use tessel_replica::{Input, Machine, Message, Output, Phase, Question, Request, serve_follower};
use tessel_store::Batch;

use crate::follower::{Follower, PRUNING, start};
use crate::history::History;
use crate::small;

#[test]
fn b657_a_node_that_replays_a_retired_epoch_shows_nobody_its_fork() {
    let history = History::new(small(), 3, |_| true);
    let (chain, node) = (&history.chain, Follower::new(&history, 1, PRUNING));
    let terms = fixture::terms(chain, fixture::PARAMETERS, &[0], &[1]);
    let [first, second] = [0, 1].map(|branch| fixture::quorum(chain, fixture::finalize(1, branch)));
    let mut batch = Batch::default();
    batch.handovers_of_evidence(vec![
        fixture::handover(chain, fixture::header(chain, None, 5), terms, 0).into(),
    ]);
    batch.evidence(Evidence::of(Offence::votes(first, second), chain).into());
    node.store.write(batch).unwrap();
    for request in [Request::Fork, Request::Offence { charge: 0 }] {
        assert!(serve_follower(&node.store, chain, &Question { request, tag: None }).unwrap().is_none());
    }

    let (mut replica, mut outputs) =
        (start(&history, &node.store, 1, node.settings.clone(), node.now), Vec::new());
    for request in
        [Request::Status { nonce: 1 }, Request::Poll { after: Default::default(), bodies_after: None }]
    {
        let asked = Input::Message { from: ValidatorId(0), message: Arc::new(Message::Ask(request)) };
        replica.handle(node.now, asked, &mut outputs).unwrap();
    }
    let sent = outputs
        .iter()
        .filter_map(|it| if let Output::Send { message, .. } = it { Some(message.bare()) } else { None });
    assert!(sent.clone().any(|it| matches!(it, Message::Status(status) if !status.halted)));
    assert!(!sent.clone().any(|it| matches!(it, Message::Offence(_))));
    assert_ne!(replica.status().phase, Phase::Halted);
}
