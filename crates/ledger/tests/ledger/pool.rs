use tessel_ledger::{Draft, Refusal};
use tessel_protocol::{MAX_BODY_BYTES, Slot, Transfer};

use crate::fixture::{Node, RICH_BALANCE, address};

const SMALL: usize = 100;

#[test]
fn what_the_final_state_rules_out_is_refused() {
    let mut node = Node::new(2, 100);
    node.submit(1, 0).unwrap();
    node.step();
    let good = node.transfer(0, 1, 5, 0);
    let cases = [
        (Transfer { amount: u64::MAX, ..good }, Refusal::Overflow),
        (Transfer { amount: 101, ..good }, Refusal::InsufficientFunds),
        (Transfer { from: address(7), ..good }, Refusal::InsufficientFunds),
        (Transfer { from: address(1), ..good }, Refusal::NonceUsed),
        (Transfer { last_valid_slot: Slot(1), ..good }, Refusal::Expired),
        (Transfer { fee: 0, ..good }, Refusal::FeeTooLow { least: 1 }),
    ];
    for (transfer, refusal) in cases {
        assert_eq!(node.admit(transfer), Err(refusal));
    }
    assert!(node.pool.is_empty());
}

#[test]
fn a_hot_wallets_nonces_may_come_in_any_order_and_starve_nobody() {
    let mut node = Node::new(101, RICH_BALANCE);
    for i in 0..50_000 {
        node.admit(node.transfer(0, 1, 1, i * 7_919 % 50_000)).unwrap();
    }
    (1..=100).for_each(|wallet| node.submit(wallet, 0).unwrap());
    let (first, _) = node.step();
    assert_eq!(first.transfers.list().iter().filter(|transfer| transfer.from != address(0)).count(), 100);
    node.step();
    assert_eq!((node.pool.len(), node.state.get(0).unwrap().nonce), (0, 50_000));
}

#[test]
fn one_of_two_rivals_is_paid_and_the_other_is_told() {
    let mut node = Node::new(2, 100);
    let rivals: Vec<_> = (1..=5).map(|amount| node.transfer(0, 1, amount, 0)).collect();
    let admitted: Vec<_> = rivals.iter().map(|&rival| node.admit(rival)).collect();
    assert_eq!(admitted, [Ok(()), Ok(()), Ok(()), Ok(()), Err(Refusal::Outbid { needed: 2 })]);
    assert_eq!((node.admit(rivals[0]), node.pool.len()), (Ok(()), 4));
    let (block, failed) = node.step();
    assert_eq!(block.transfers.list(), &rivals[..1]);
    assert_eq!(failed, rivals[1..4].iter().map(|rival| (rival.id(), Refusal::NonceUsed)).collect::<Vec<_>>());
}

#[test]
fn overdrafts_wait_until_their_sender_replaces_them() {
    let mut node = Node::new(2, 100);
    for (amount, nonce) in [(60, 0), (61, 1), (62, 1), (63, 1), (64, 1)] {
        node.admit(node.transfer(0, 1, amount, nonce)).unwrap();
    }
    assert_eq!((node.step().1, node.pool.len()), (vec![], 4));
    node.admit(node.transfer(0, 0, 0, 1)).unwrap();
    assert_eq!(node.step().1.len(), 4);
}

#[test]
fn money_received_in_a_block_is_spent_in_it() {
    let mut node = Node::new(2, 100);
    for (from, to, amount, nonce) in [(0, 5, 99, 0), (0, 5, 90, 1), (1, 5, 1, 0), (1, 5, 1, 1), (1, 0, 91, 2)]
    {
        node.admit(node.transfer(from, to, amount, nonce)).unwrap();
    }
    assert_eq!(node.step().0.transfers.len(), 5);
}

#[test]
fn a_block_on_an_unfinalized_parent_repeats_nothing() {
    let mut node = Node::new(2, RICH_BALANCE);
    (0..10).for_each(|nonce| node.submit(1, nonce).unwrap());
    let parent = node.build(300);
    let mut draft = Draft::new(&parent.state, &node.chain, Slot(2));
    node.fill(&mut draft, MAX_BODY_BYTES);
    assert!(node.fill(&mut draft, MAX_BODY_BYTES).is_empty());
    assert_eq!((parent.transfers.len(), draft.finish().transfers.len()), (4, 6));
}

#[test]
fn a_later_fill_takes_what_an_earlier_one_could_not() {
    let mut node = Node::new(3, RICH_BALANCE);
    let mut draft = node.draft();
    let mut fill = |node: &mut Node, max_bytes| {
        node.fill(&mut draft, max_bytes);
        draft.transfers()
    };
    // There is no room for the first, and the second waits for a nonce.
    node.submit(1, 0).unwrap();
    node.submit(1, 2).unwrap();
    assert_eq!([fill(&mut node, 0), fill(&mut node, MAX_BODY_BYTES)], [0, 1]);
    node.submit(1, 1).unwrap();
    assert_eq!(fill(&mut node, MAX_BODY_BYTES), 3);
    // This one waits for money, which another sender brings two fills later.
    node.admit(node.transfer(1, 0, RICH_BALANCE - 1, 3)).unwrap();
    assert_eq!([fill(&mut node, MAX_BODY_BYTES), fill(&mut node, MAX_BODY_BYTES)], [3, 3]);
    node.admit(node.transfer(2, 1, RICH_BALANCE / 2, 0)).unwrap();
    assert_eq!(fill(&mut node, MAX_BODY_BYTES), 5);
}

#[test]
fn a_transfer_expires_when_its_last_slot_is_final_without_it() {
    let mut node = Node::new(2, RICH_BALANCE);
    let transfer = Transfer { last_valid_slot: Slot(2), ..node.transfer(0, 1, 1, 0) };
    node.admit(transfer).unwrap();
    assert_eq!(node.pass(), []);
    assert_eq!(node.build(100).transfers.len(), 1);
    assert!(node.fill(&mut Draft::new(&node.state, &node.chain, Slot(3)), 100).is_empty());
    assert_eq!(node.pass(), [(transfer.id(), Refusal::Expired)]);
}

#[test]
fn a_snapshot_does_not_say_that_a_used_nonce_failed() {
    let mut node = Node::new(2, RICH_BALANCE);
    let transfer = Transfer { last_valid_slot: Slot(2), ..node.transfer(0, 1, 1, 0) };
    node.admit(transfer).unwrap();
    let later = node.build(100).state;
    assert_eq!(node.pool.skip_to(Slot(9), later), [(transfer.id(), Refusal::HistoryUnavailable)]);
}

#[test]
fn stuck_transfers_leave_room_and_go_when_it_is_needed() {
    let mut node = Node::with_limit(4, RICH_BALANCE, SMALL);
    [0, 1].into_iter().for_each(|wallet| node.submit(wallet, 1).unwrap());
    assert!((0..10).all(|_| node.step().1.is_empty()), "nothing goes while there is room");
    assert_eq!((1..99).filter(|&nonce| node.submit(2, nonce).is_ok()).count(), 98);
    node.submit(1, 0).unwrap();
    assert_eq!(node.step().0.transfers.len(), 2);
    (1..3).for_each(|nonce| node.submit(3, nonce).unwrap());
    assert_eq!(node.submit(2, 500), Err(Refusal::Busy));
    (3..10).for_each(|nonce| node.submit(3, nonce).unwrap());
    let gone = [(0, 1)].into_iter().chain((92..99).rev().map(|nonce| (2, nonce)));
    let told: Vec<_> =
        gone.map(|(from, nonce)| (node.transfer(from, 0, 1, nonce).id(), Refusal::Stalled)).collect();
    assert!(node.pool.take_evicted() == told && Refusal::Stalled.retry());
}

#[test]
fn runnable_transfers_of_clients_are_never_dropped() {
    let mut node = Node::with_limit(2, RICH_BALANCE, SMALL);
    assert_eq!((0..200).filter(|&nonce| node.submit(1, nonce).is_ok()).count(), SMALL);
    assert!((0..20).all(|_| node.pass().is_empty()));
    assert_eq!(node.step().0.transfers.len(), SMALL);
}
