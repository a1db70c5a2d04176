//! Validators that are slower than the others (P8).

use std::collections::BTreeSet;

use tessel_lanes::{Input, Message};
use tessel_protocol::ValidatorId;

use crate::net::Net;

fn run_blocks(net: &mut Net, count: usize) {
    for _ in 0..count {
        net.run(250, |_| true);
        net.finalize(&[]);
    }
}

/// Where this node sends the transfer of that nonce.
fn packer_for(net: &mut Net, node: ValidatorId, nonce: u64) -> ValidatorId {
    let mut sent = vec![node];
    net.carry(node, &net.transfers(nonce..nonce + 1));
    net.run(100, |letter| {
        sent.extend(matches!(letter.message, Message::Parcel(_)).then_some(letter.to));
        true
    });
    sent[sent.len() - 1]
}

#[test]
fn a_validator_whose_reports_are_late_says_that_it_is_slow_and_packs_for_nobody_until_that_is_over() {
    let (mut net, node) = (Net::new(7), ValidatorId(2));
    assert_eq!(packer_for(&mut net, node, 0), node);
    net.late.insert(node);
    run_blocks(&mut net, 1);
    assert_eq!(net.slow, BTreeSet::new(), "one late block is a hitch");
    run_blocks(&mut net, 1);
    net.run(2_000, |_| true);
    run_blocks(&mut net, 1);
    net.run(2_000, |_| true);
    assert_eq!(net.slow, [node].into());
    assert_ne!(packer_for(&mut net, node, 1), node);

    net.late.clear();
    run_blocks(&mut net, 160);
    assert_eq!(net.slow, BTreeSet::new());
    assert_eq!(packer_for(&mut net, node, 2), node);
}

#[test]
fn nobody_is_slow_while_all_are_late() {
    let mut net = Net::new(7);
    net.late = net.chain.validators().collect();
    run_blocks(&mut net, 40);
    assert_eq!(net.slow, BTreeSet::new());
}

#[test]
fn b1530_only_the_next_blocks_batches_are_checked_out_of_turn() {
    for is_next in [false, true] {
        let (mut net, node) = (Net::new(7), ValidatorId(2));
        net.stalled = Some((node, Default::default()));
        // Three jobs are under way, and three batches wait.
        for nonce in 0..6 {
            net.offer(ValidatorId(1), &net.transfers(nonce..nonce + 1));
            net.run(200, |_| true);
        }
        let newest = net.held[net.packer().index()][5].id;
        net.handle(node, Input::Want { batches: vec![newest], leader: ValidatorId(1), is_next });
        while let Some(job) = net.stalled.as_mut().and_then(|(_, jobs)| jobs.pop_front()) {
            net.handle(node, Input::Done(job.run()));
        }
        let place = net.held[node.index()].iter().position(|held| held.id == newest);
        assert_eq!(place, Some(if is_next { 3 } else { 5 }));
    }
}
