//! When the pool hands a transfer to the lanes, and when it does so again (P2).

use tessel_ledger::Released;
use tessel_protocol::{Transfer, ValidatorId};

use crate::fixture::{Node, PACKER, RICH_BALANCE};

const LIFETIME: u32 = 15;

/// Has all that the pool releases packed.
fn pack(node: &mut Node, is_crowded: bool) -> Vec<Released> {
    let released = node.pool.release(node.now);
    let tickets = Vec::from_iter(released.iter().map(|it| (it.ticket, PACKER)));
    node.pool.on_packed(node.now, &tickets, is_crowded);
    released
}

/// A block with room becomes final, and pays nothing. Returns the packers that are blamed.
fn pass_over(node: &mut Node) -> Vec<ValidatorId> {
    leave_out(node, true)
}

fn leave_out(node: &mut Node, had_room: bool) -> Vec<ValidatorId> {
    node.pass();
    node.now = node.now + 1_000;
    node.pool.review_packed(node.now, had_room, LIFETIME)
}

#[test]
fn a_transfer_that_blocks_leave_out_goes_again_and_its_packer_is_blamed() {
    let mut node = Node::new(2, RICH_BALANCE);
    node.submit(1, 0).unwrap();
    assert!(matches!(pack(&mut node, false)[..], [Released { is_again: false, .. }]));
    for _ in 0..3 {
        assert_eq!(pass_over(&mut node), []);
        assert!(pack(&mut node, false).is_empty());
    }
    assert_eq!(pass_over(&mut node), [PACKER]);
    assert!(matches!(pack(&mut node, false)[..], [Released { is_again: true, .. }]));
}

#[test]
fn a_transfer_behind_a_gap_is_spread_once_until_the_gap_is_filled() {
    let mut node = Node::new(2, RICH_BALANCE);
    node.submit(1, 1).unwrap();
    assert_eq!(Vec::from_iter(pack(&mut node, false).iter().map(|it| it.ticket.bid())), [None]);
    for _ in 0..3 * LIFETIME {
        assert_eq!(pass_over(&mut node), []);
        assert!(pack(&mut node, false).is_empty());
    }
    node.submit(1, 0).unwrap();
    let mut nonces = Vec::from_iter(pack(&mut node, false).iter().map(|it| it.signed.transfer.nonce));
    nonces.sort_unstable();
    assert_eq!(nonces, [0, 1]);
}

#[test]
fn while_the_lanes_are_crowded_few_go_and_a_higher_fee_passes_those_that_wait() {
    let mut node = Node::new(200, RICH_BALANCE);
    node.pool.on_packed(node.now, &[], true);
    (1..199).for_each(|wallet| node.submit(wallet, 0).unwrap());
    assert_eq!(node.pool.release(node.now).len(), 16);
    assert!(node.pool.release(node.now).is_empty());
    let dearer = Transfer { fee: 9, ..node.transfer(199, 0, 1, 0) };
    node.admit(dearer).unwrap();
    assert_eq!(Vec::from_iter(node.pool.release(node.now).iter().map(|it| it.signed.transfer)), [dearer]);
}

#[test]
fn while_the_lanes_are_crowded_a_transfer_waits_for_the_nonce_before_it() {
    let mut node = Node::new(2, RICH_BALANCE);
    node.submit(1, 0).unwrap();
    pack(&mut node, false);
    node.step();
    node.pool.on_packed(node.now, &[], true);
    node.submit(1, 2).unwrap();
    assert!(pack(&mut node, true).is_empty());
    node.submit(1, 1).unwrap();
    assert_eq!(Vec::from_iter(pack(&mut node, true).iter().map(|it| it.signed.transfer.nonce)), [1, 2]);
}

#[test]
fn b1402_while_the_lanes_seem_crowded_a_packer_is_blamed_only_if_a_block_had_room() {
    for had_room in [false, true] {
        let mut node = Node::new(2, RICH_BALANCE);
        node.submit(1, 0).unwrap();
        pack(&mut node, true);
        let blamed = Vec::from_iter((0..4).flat_map(|_| leave_out(&mut node, had_room)));
        assert_eq!(blamed, Vec::from_iter(had_room.then_some(PACKER)));
        assert_eq!(pack(&mut node, true).len(), usize::from(had_room));
    }
}
