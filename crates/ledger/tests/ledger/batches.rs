//! Batches, and the blocks that are made of them (C2).

use proptest::prelude::*;
use tessel_ledger::{Batch, Entry, Taken, Unreadable};
use tessel_protocol::{MAX_BODY_BYTES, SignedTransfer, Slot, Transfer};

use crate::fixture::{Node, address, sign};

const WALLETS: u32 = 5;

fn entries(node: &Node, transfers: &[Transfer], numbered: u32) -> Vec<Entry> {
    transfers.iter().map(|&transfer| Entry::new(sign(transfer), &node.state, numbered)).collect()
}

fn batch(node: &Node, transfers: &[Transfer]) -> Batch {
    Batch::check_all(vec![entries(node, transfers, WALLETS - 1)], &node.chain).remove(0).unwrap()
}

/// The body, which a voter that checks it whole must find valid and come to the same state by.
fn take(node: &Node, batches: &[&Batch], limit: usize) -> (Vec<u8>, Vec<Taken>, Vec<Transfer>) {
    let (mut draft, mut body) = (node.draft(), Vec::new());
    let taken = draft.take(batches, &mut body, limit);
    let (made, checked) = (draft.finish(), node.draft().apply(&body, &node.chain).unwrap());
    assert_eq!(made.state.summary(), checked.state.summary());
    assert_eq!(made.transfers.root(), checked.transfers.root());
    assert!(body.len() <= limit);
    (body, taken, made.transfers.list().to_vec())
}

/// Among few wallets, of which two have no account, with clashing nonces, and amounts that not all can afford.
fn transfers(node: &Node) -> impl Strategy<Value = Vec<Transfer>> + use<> {
    let like = node.transfer(0, 0, 0, 0);
    let fields = (0..WALLETS + 2, 0..WALLETS + 2, 0..70u64, 0..3u64, 0..4u64, 0..6u32, any::<Option<u64>>());
    let transfer = move |(from, to, amount, fee, nonce, slot, tag)| {
        let [from, to] = [from, to].map(crate::fixture::address);
        Transfer { from, to, amount, fee, nonce, last_valid_slot: Slot(slot), tag, ..like }
    };
    prop::collection::vec(fields.prop_map(transfer), 1..6)
}

fn poor() -> Node {
    Node::new(WALLETS, 100)
}

proptest! {
    #[test]
    fn entries_are_read_as_they_were_written(list in transfers(&poor()), numbered in 0..=WALLETS, most in 160..400usize) {
        let node = poor();
        let written = entries(&node, &list, numbered);
        let rows = Entry::write_rows(written.iter(), most);
        prop_assert!(rows.iter().all(|(row, _)| row.len() <= most));
        let read = |(row, _): &(Vec<u8>, usize)| Entry::read_row(row, node.chain.id(), node.state.as_ref()).unwrap();
        prop_assert_eq!(Vec::from_iter(rows.iter().flat_map(read)), written);
    }

    #[test]
    fn the_batches_that_gave_something_make_the_same_valid_block_as_all(
        lists in prop::collection::vec(transfers(&poor()), 1..10),
        limit in prop_oneof![Just(MAX_BODY_BYTES), 0..900usize],
    ) {
        let node = poor();
        let batches = Vec::from_iter(lists.iter().map(|list| batch(&node, list)));
        let (body, taken, _) = take(&node, &Vec::from_iter(&batches), limit);
        let cited = Vec::from_iter(batches.iter().zip(taken).filter(|(_, it)| it.is_used).map(|(batch, _)| batch));
        prop_assert_eq!(take(&node, &cited, body.len()).0, body);
    }

    #[test]
    fn so_do_they_if_the_leader_may_not_cite_some(
        lists in prop::collection::vec((transfers(&poor()), prop::bool::weighted(0.7)), 1..20),
    ) {
        let (node, mut body) = (poor(), Vec::new());
        let batches = Vec::from_iter(lists.iter().map(|(list, _)| batch(&node, list)));
        let taken = node.draft().take_citing(&Vec::from_iter(&batches), &mut body, MAX_BODY_BYTES, |place| lists[place].1);
        prop_assert!(taken.iter().zip(&lists).all(|(it, (_, may_cite))| *may_cite || !it.is_used));
        let cited = Vec::from_iter(batches.iter().zip(taken).filter(|(_, it)| it.is_used).map(|(batch, _)| batch));
        prop_assert_eq!(take(&node, &cited, body.len()).0, body);
    }
}

#[test]
fn a_nonce_that_is_ahead_waits_for_its_predecessor_and_the_higher_fee_wins() {
    let node = poor();
    let [first, second, fourth] = [0, 1, 3].map(|nonce| node.transfer(1, 0, 1, nonce));
    let dearer = Transfer { fee: 2, ..second };
    let batches = [&[second, fourth][..], &[dearer], &[first], &[first]].map(|list| batch(&node, list));
    let (_, taken, paid) = take(&node, &Vec::from_iter(&batches), MAX_BODY_BYTES);
    assert_eq!(paid, [first, dearer]);
    let expected =
        [(false, 2), (true, 0), (true, 0), (false, 0)].map(|(is_used, left)| Taken { is_used, left });
    assert_eq!(taken, expected);
}

/// A stranger's signing and an overdraft offer more still. The block is full before the cancellation's own turn.
#[test]
fn b2033_a_block_takes_the_dearest_rival_that_can_run_wherever_it_is() {
    let node = poor();
    let ([payment, next], other) =
        ([0, 1].map(|nonce| node.transfer(1, 0, 50, nonce)), node.transfer(2, 0, 1, 0));
    let [dearer, cancellation, overdraft] =
        [(50, 2), (0, 3), (99, 4)].map(|(amount, fee)| Transfer { amount, fee, ..payment });
    let forged = SignedTransfer { signer: Some(address(3)), ..sign(Transfer { fee: 5, ..payment }) };
    let honest = [&[payment, next][..], &[other], &[dearer], &[overdraft], &[cancellation]]
        .map(|list| batch(&node, list));
    let forged = node.batch(&[forged]);
    let batches = Vec::from_iter(honest.iter().chain([&forged]));
    let (body, _, paid) = take(&node, &batches, MAX_BODY_BYTES);
    assert_eq!(paid, [cancellation, next, other]);
    let (_, taken, paid) = take(&node, &batches, body.len() - 1);
    assert_eq!(paid, [cancellation, next]);
    assert!(taken.iter().map(|it| it.is_used).eq([true, false, false, true, true, true]));
}

#[test]
fn a_false_signature_spoils_only_its_own_row() {
    let node = poor();
    let mut forged = sign(node.transfer(2, 0, 1, 0));
    forged.transfer.amount = 50;
    let good = entries(&node, &[node.transfer(1, 0, 1, 0)], WALLETS);
    let bad = [good.clone(), vec![Entry::new(forged, &node.state, WALLETS)]].concat();
    let are_signed = |rows| Vec::from_iter(Batch::check_all(rows, &node.chain).iter().map(Option::is_some));
    assert_eq!(are_signed(vec![good.clone(), bad.clone(), good]), [true, false, true]);
    assert_eq!(are_signed(vec![bad]), [false]);
}

#[test]
fn a_row_that_is_cut_short_is_malformed_and_one_from_a_later_state_only_has_to_wait() {
    let (node, later) = (poor(), Node::new(WALLETS + 3, 100));
    let (row, _) = Entry::write_rows(entries(&later, &[later.transfer(1, 7, 1, 0)], 8).iter(), 999).remove(0);
    let read = |row| Entry::read_row(row, node.chain.id(), node.state.as_ref()).err();
    assert_eq!(read(&row), Some(Unreadable::Unnumbered(7)));
    assert!((1..row.len()).all(|length| read(&row[..length]) == Some(Unreadable::Malformed)));
}

#[test]
fn an_entry_is_spent_once_its_nonce_is_used_or_its_last_slot_is_closed() {
    let mut node = poor();
    let brief = Transfer { last_valid_slot: Slot(1), ..node.transfer(2, 0, 1, 0) };
    let batch = batch(&node, &[node.transfer(1, 3, 5, 0), node.transfer(1, 3, 5, 1), brief]);
    let mut places = vec![0, 1, 2];
    batch.keep_unspent(&mut places, &node.state, node.slot);
    assert_eq!(places, [0, 1, 2]);
    node.submit(1, 0).unwrap();
    node.step();
    batch.keep_unspent(&mut places, &node.state, node.slot);
    assert_eq!(places, [1]);
}

/// A voter's limit is the length of the leader's body, so it has less room for a transfer that neither of them takes.
#[test]
fn a_long_transfer_that_cannot_run_does_not_end_a_voters_body_early() {
    let node = poor();
    let batch = batch(&node, &[node.transfer(1, 0, 1_000_000, 0), node.transfer(2, 0, 1, 0)]);
    let (body, _, paid) = take(&node, &[&batch], MAX_BODY_BYTES);
    assert_eq!(paid.len(), 1);
    assert_eq!(take(&node, &[&batch], body.len()).0, body);
}
