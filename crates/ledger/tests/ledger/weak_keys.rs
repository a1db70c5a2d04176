//! No state ever holds an account for a key of low order, from which anyone could spend.

use tessel_ledger::{InvalidBlock, State, StateError};
use tessel_protocol::{Account, Address, Slot, Transfer};

use crate::fixture::{Node, spell};

const ZERO: Address = Address([0; 32]);

#[test]
fn neither_a_genesis_nor_a_block_opens_one() {
    let first = State::new(vec![Account { address: ZERO, balance: 1, nonce: 0 }], 0);
    assert_eq!(first.err(), Some(StateError::WeakAddress(ZERO)));

    let node = Node::new(1, 100);
    let transfer = Transfer { to: ZERO, last_valid_slot: Slot(1), ..node.transfer(0, 0, 5, 0) };
    let body = spell(&[&[0, 0], &ZERO.0, &[5, 1, 0]], transfer);
    assert_eq!(node.fault(&body), Some(InvalidBlock::WeakAddress));
}
