//! Finding 16 of the first audits: a proposer opened 19,000 accounts a block for nothing.

use tessel_ledger::{InvalidBlock, Refusal};
use tessel_protocol::{Fees, Slot, Transfer};

use crate::fixture::{Node, address, spell};

const FEES: Fees = Fees { least: 3, opening: 20 };

#[test]
fn no_proposer_pays_less_than_the_genesis_asks() {
    let node = Node::with_fees(2, 100, FEES);
    let signed = |to, fee: u8, nonce| Transfer {
        fee: fee.into(),
        last_valid_slot: Slot(1),
        ..node.transfer(0, to, 0, nonce)
    };
    let known = |fee| spell(&[&[0, 2, 0, fee, 0]], signed(1, fee, 0));
    let opening = |fee| spell(&[&[0, 0], &address(9).0, &[0, fee, 0]], signed(9, fee, 0));
    for cheap in [known(0), known(2), opening(0), opening(3), opening(22)] {
        assert_eq!(node.fault(&cheap), Some(InvalidBlock::FeeTooLow));
    }
    let to_the_account_just_opened = spell(&[&[0, 3, 0, 3, 0]], signed(9, 3, 1));
    for enough in [known(3), known(23), opening(23), [opening(23), to_the_account_just_opened].concat()] {
        assert_eq!(node.fault(&enough), None);
    }
}

#[test]
fn a_transfer_that_lacks_the_opening_fee_is_not_held_and_is_taken_once_the_account_exists() {
    let mut node = Node::with_fees(2, 100, FEES);
    let short = Transfer { fee: 22, ..node.transfer(0, 9, 5, 0) };
    let refusal = node.admit(short).unwrap_err();
    assert_eq!((refusal, refusal.retry()), (Refusal::OpeningFeeMissing { needed: 23 }, true));
    let refusal = node.admit(Transfer { fee: 2, ..short }).unwrap_err();
    assert_eq!((refusal, refusal.retry()), (Refusal::FeeTooLow { least: 3 }, false));
    assert!(node.pool.is_empty());

    node.admit(Transfer { fee: 23, ..node.transfer(1, 9, 5, 0) }).unwrap();
    node.step();
    node.admit(short).unwrap();
    assert_eq!(node.step().0.transfers.list(), [short]);
}

#[test]
fn two_who_open_one_account_are_both_paid() {
    let mut node = Node::with_fees(2, 100, FEES);
    for from in 0..2 {
        node.admit(Transfer { fee: 23, ..node.transfer(from, 9, 5, 0) }).unwrap();
    }
    node.step();
    assert_eq!((node.state.find(&address(9)).unwrap().1.balance, node.state.summary().burned), (10, 46));
}

#[test]
fn a_handover_to_higher_fees_refuses_what_waits_with_too_little() {
    let mut node = Node::with_fees(3, 100, FEES);
    let [low, opening, enough] = [(0, 1, 3), (1, 9, 23), (2, 1, 5)]
        .map(|(from, to, fee)| Transfer { fee, ..node.transfer(from, to, 1, 0) });
    [low, opening, enough].into_iter().for_each(|it| node.admit(it).unwrap());
    let next = Node::with_fees(3, 100, Fees { least: 5, ..FEES }).chain;
    let refused = [
        (low.id(), Refusal::FeeTooLow { least: 5 }),
        (opening.id(), Refusal::OpeningFeeMissing { needed: 25 }),
    ];
    assert_eq!((node.pool.follow(&next), node.pool.fee_now()), (refused.into(), 5));
    assert_eq!(node.step().0.transfers.list(), [enough]);
}
