//! A pool that a block far outnumbers takes another way through it, which must end alike.

use proptest::prelude::*;
use tessel_ledger::{Draft, Pool};
use tessel_protocol::{Choice, MAX_BODY_BYTES, Serial, SignedTransfer, Slot, Transfer};

use crate::fixture::{Node, address, sign};

const CLIENTS: u32 = 4;
const STRANGERS: u32 = 400;
const BALANCE: u64 = 100_000;

/// A sender, a recipient, an amount, a fee, a place in a series, whether that is of orders, and where it is sent.
type Draw = (u32, u32, u64, u64, u64, bool, u8);

fn finalize(node: &mut Node, slot: Slot, transfers: &[SignedTransfer]) -> String {
    let mut draft = Draft::new(&node.state, &node.chain, slot);
    draft.take(&[&node.batch(transfers)], &mut Vec::new(), MAX_BODY_BYTES);
    let block = draft.finish();
    let mut failed = node.pool.settle(slot, &block);
    failed.sort_by_key(|(id, _)| id.0);
    node.state = block.state;
    assert_eq!(node.pool.check(), Ok(()));
    format!("{failed:?}")
}

/// All that the pool says, if so many strangers pay in each block too.
fn transcript(blocks: &[(bool, Vec<Draw>)], strangers: u32) -> Vec<String> {
    let (mut node, mut slot) = (Node::newest(CLIENTS + STRANGERS, 2 * BALANCE, Pool::DEFAULT_LIMIT), Slot(1));
    let orders = Choice { takes_orders: true, requires_tags: false, spending_key: None };
    let change = |it| sign(orders.transfer(node.chain.id(), address(it), 0, BALANCE, Slot(9)).unwrap());
    let changes = Vec::from_iter((0..CLIENTS).map(change));
    let mut said = vec![finalize(&mut node, slot, &changes)];
    for (nonce, (is_new_slot, draws)) in (0..).zip(blocks) {
        let mut block = Vec::from_iter(
            (CLIENTS..).take(strangers as usize).map(|it| sign(node.transfer(it, it, 1, nonce))),
        );
        for &(from, to, amount, fee, place, is_order, way) in draws {
            let next = node.state.get(from).unwrap().nonce;
            let serial = if is_order { Serial::Order(nonce + place) } else { Serial::Plain(next + place) };
            let plain = node.transfer(from, to, amount, serial.nonce().unwrap());
            let transfer = Transfer { fee, last_valid_slot: slot + 3, ..plain };
            said.extend((way > 0).then(|| format!("{:?}", node.admit(transfer))));
            block.extend((way < 2).then(|| sign(transfer)));
        }
        slot = slot + u32::from(*is_new_slot);
        said.push(finalize(&mut node, slot, &block));
        let released = node.in_order().into_iter().map(|it| it.transfer.id());
        said.push(format!("{:?} of {}", Vec::from_iter(released), node.pool.len()));
    }
    said
}

proptest! {
    #[test]
    fn strangers_transfers_change_nothing_in_a_pool(
        blocks in prop::collection::vec((any::<bool>(), prop::collection::vec(
            (0..CLIENTS, 0..CLIENTS, 1..BALANCE / 3, 1..4u64, 0..3u64, any::<bool>(), 0..3u8), 0..10)), 1..10),
    ) {
        prop_assert_eq!(transcript(&blocks, STRANGERS), transcript(&blocks, 1));
    }
}
