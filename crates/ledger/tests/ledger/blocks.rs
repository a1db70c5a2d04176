use bytes::Bytes;
use proptest::prelude::*;
use tessel_ledger::{Draft, InvalidBlock, State, Threads, Transfers};
use tessel_protocol::{Account, Hash, MAX_BODY_BYTES, Slot, Transfer, merkle};

use crate::fixture::{Node, RICH_BALANCE, accounts, address, spell};

/// The rules of payment, as plainly as they can be written.
fn pay(accounts: &mut Vec<Account>, transfer: &Transfer) {
    let sender = accounts.iter_mut().find(|account| account.address == transfer.from).unwrap();
    assert_eq!(sender.nonce, transfer.nonce);
    sender.nonce += 1;
    sender.balance = sender.balance.checked_sub(transfer.amount + transfer.fee).unwrap();
    match accounts.iter_mut().find(|account| account.address == transfer.to) {
        Some(recipient) => recipient.balance += transfer.amount,
        None => accounts.push(Account { address: transfer.to, balance: transfer.amount, nonce: 0 }),
    }
}

proptest! {
    /// Offers include self-transfers, zero amounts, new wallets, overdrafts, rivals and gaps.
    #[test]
    fn blocks_follow_the_plain_rules(
        offers in prop::collection::vec((0..6u32, 0..24u32, 0..40u64, 0..4u64, any::<Option<u64>>()), 0..120),
        body_bytes in 69..2_700usize,
    ) {
        let mut node = Node::new(3, 100);
        let (mut model, mut old_blocks) = (accounts(3, 100), Vec::new());
        for offers in offers.chunks(20) {
            for &(from, to, amount, ahead, tag) in offers {
                let nonce = node.state.find(&address(from)).map_or(0, |(_, account)| account.nonce) + ahead;
                _ = node.admit(Transfer { tag, ..node.transfer(from, to, amount, nonce) });
            }
            let (parent, parent_summary) = (node.state.clone(), node.state.summary());
            let mut proposer = node.draft();
            let body = node.fill(&mut proposer, body_bytes);
            let checked = node.draft().apply(&body, &node.chain).unwrap();
            prop_assert_eq!(proposer.bytes(), body.len());
            let block = proposer.finish();
            block.transfers.list().iter().for_each(|transfer| pay(&mut model, transfer));
            let burned = 300 - model.iter().map(|account| account.balance).sum::<u64>();
            prop_assert_eq!(block.state.summary(), State::new(model.clone(), burned).unwrap().summary());
            prop_assert_eq!(block.state.summary(), checked.state.summary());
            prop_assert_eq!(parent.summary(), parent_summary);
            node.settle(&block);
            old_blocks.push((node.slot, body, block.transfers));
        }
        for (slot, body, transfers) in old_blocks {
            let again = Transfers::expand(&body, &transfers.nonces(), slot, node.chain.id(), &node.state).unwrap();
            prop_assert_eq!(again.list(), transfers.list());
            for (index, id) in (0..).zip(transfers.ids()) {
                prop_assert_eq!(again.position(id), Some(index));
                let root = merkle::climb(merkle::leaf(&[&id.0]), index, again.len() as u32, &again.path(index));
                prop_assert_eq!(root, Some(transfers.root()));
            }
        }
    }

    #[test]
    fn an_altered_body_is_refused(place: prop::sample::Index, flip in 1..=255u8) {
        let mut node = Node::new(4, RICH_BALANCE);
        for wallet in 0..4 {
            let transfer = Transfer { tag: Some(7), ..node.transfer(wallet, wallet + 2, 300, 0) };
            node.admit(transfer).unwrap();
        }
        let body = node.fill(&mut node.draft(), MAX_BODY_BYTES);
        let mut altered = body.to_vec();
        altered[place.index(body.len())] ^= flip;
        prop_assert!(node.fault(&altered).is_some());
        let block = node.draft().apply(&body, &node.chain).unwrap();
        prop_assert_eq!(block.state.summary(), node.build(MAX_BODY_BYTES).state.summary());
    }

    #[test]
    fn garbage_crashes_nothing(body in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..400)) {
        let node = Node::new(4, RICH_BALANCE);
        _ = node.draft().replay(&body);
        _ = Transfers::expand(&body, &body, Slot(1), node.chain.id(), &node.state);
    }
}

#[test]
fn each_kind_of_invalid_body_is_named() {
    let node = Node::new(2, 100);
    let good = Transfer { last_valid_slot: Slot(1), ..node.transfer(0, 1, 5, 0) };
    let valid = spell(&[&[0, 2, 5, 1, 0]], good);
    let most: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    assert_eq!(node.fault(&valid), None);
    let cases = [
        (valid[..68].to_vec(), InvalidBlock::Malformed),
        (spell(&[&[0, 2, 0x85, 0, 1, 0]], good), InvalidBlock::Malformed),
        (spell(&[&[0, 2, 5, 1], most], good), InvalidBlock::Malformed),
        (spell(&[&[4, 2, 5, 1, 0]], good), InvalidBlock::UnknownAccount),
        (spell(&[&[0, 3, 5, 1, 0]], good), InvalidBlock::UnknownAccount),
        (spell(&[&[0, 0], &address(1).0, &[5, 1, 0]], good), InvalidBlock::RepeatedAddress),
        (spell(&[&[0, 2, 100, 1, 0]], Transfer { amount: 100, ..good }), InvalidBlock::Overdraft),
        (spell(&[&[0, 2], most, &[1, 0]], Transfer { amount: u64::MAX, ..good }), InvalidBlock::Overdraft),
        (
            spell(&[&[0, 1, 100, 1, 0]], Transfer { to: good.from, amount: 100, ..good }),
            InvalidBlock::Overdraft,
        ),
        (spell(&[&[0, 2, 5, 1, 0]], Transfer { nonce: 1, ..good }), InvalidBlock::BadSignature),
        (valid.repeat(2), InvalidBlock::BadSignature),
        // A list of one operation, of one byte.
        ([&[0x81, 0, 1, 1, 0][..], &valid].concat(), InvalidBlock::Malformed),
        (vec![0; MAX_BODY_BYTES + 1], InvalidBlock::TooLong),
    ];
    for (body, fault) in cases {
        assert_eq!(node.fault(&body), Some(fault));
    }
    let too_late = Draft::new(&node.state, &node.chain, Slot(2));
    assert_eq!(too_late.apply(&valid, &node.chain).err(), Some(InvalidBlock::BadSignature));
}

#[test]
fn a_wallet_opened_in_a_block_can_spend_in_it() {
    let node = Node::new(1, 100);
    let at_once = |transfer| Transfer { last_valid_slot: Slot(1), ..transfer };
    let opening = spell(&[&[0, 0], &address(9).0, &[50, 1, 0]], at_once(node.transfer(0, 9, 50, 0)));
    let spending = spell(&[&[2, 1, 49, 1, 0]], at_once(node.transfer(9, 0, 49, 0)));
    let state = node.draft().apply(&[opening, spending].concat(), &node.chain).unwrap().state;
    assert_eq!(state.find(&address(9)), Some((1, Account { address: address(9), balance: 0, nonce: 1 })));
    assert_eq!((state.get(0).unwrap().balance, state.summary().burned), (98, 2));
}

#[test]
fn a_full_block_holds_over_twice_the_peak() {
    let mut node = Node::new(400_000, RICH_BALANCE);
    for i in 0..30_000 {
        let transfer = node.transfer(399_999 - i, 20_000 + 7 * i, 200 + u64::from(i), 0);
        node.admit(Transfer { last_valid_slot: Slot(900), ..transfer }).unwrap();
    }
    let count = node.build(usize::MAX).transfers.len();
    assert!((MAX_BODY_BYTES / 76..30_000).contains(&count), "{count} transfers");
}

#[test]
fn a_body_may_begin_with_one_whole_stamp_which_moves_no_money() {
    let (mut node, stamp) = (Node::new(4, RICH_BALANCE), Hash([9; 32]));
    node.submit(1, 0).unwrap();
    let (mark, transfers) = (node.draft().stamp(stamp), node.fill(&mut node.draft(), MAX_BODY_BYTES));
    assert_eq!(mark, [&[0x80, 0][..], &[9; 32]].concat());
    for rest in [&transfers[..], &[]] {
        let body = [&mark, rest].concat();
        let [plain, stamped] = [rest, &body].map(|body| node.draft().apply(body, &node.chain).unwrap());
        assert_eq!([plain.transfers.stamp(), stamped.transfers.stamp()], [None, Some(stamp)]);
        assert_eq!(stamped.state.summary(), plain.state.summary());
        let nonces = stamped.transfers.nonces();
        let again = Transfers::expand(&body, &nonces, node.slot + 1, node.chain.id(), &node.state).unwrap();
        assert_eq!((again.stamp(), again.root()), (Some(stamp), plain.transfers.root()));
    }
    for parts in [[&mark[..33], &[]], [&mark, &mark], [&transfers, &mark]] {
        assert_eq!(node.fault(&parts.concat()), Some(InvalidBlock::Malformed));
    }
}

#[test]
fn any_number_of_threads_gives_one_result_and_finds_a_forgery_in_any_batch() {
    const WALLETS: u32 = 7_000;
    let mut node = Node::new(WALLETS, RICH_BALANCE);
    for from in 0..WALLETS {
        let verified = node.verified(node.transfer(from, from * 7 % (WALLETS + 900), 5, 0));
        node.pool.admit(verified, node.now).unwrap();
    }
    for bytes in [0, 100, 19_000, 60_000, MAX_BODY_BYTES] {
        let mut built = node.draft();
        let (body, built) = (node.fill(&mut built, bytes), built.finish());
        for threads in [1, 2, 3, 4, 9].map(Threads::new) {
            let apply = |body: &[u8]| node.draft().on(threads).apply(body, &node.chain);
            let checked = apply(&body).unwrap();
            assert_eq!(checked.state.summary(), built.state.summary());
            assert_eq!(checked.transfers.root(), built.transfers.root());
            let ids = built.transfers.ids();
            for id in ids.iter().step_by(ids.len() / 9 + 1).chain(ids.last()) {
                let mut forged = body.to_vec();
                forged[body.windows(32).position(|signature| signature == id.0).unwrap()] ^= 1;
                assert_eq!(apply(&forged).err(), Some(InvalidBlock::BadSignature));
            }
            assert_eq!(apply(&[&body[..], &[0]].concat()).err(), Some(InvalidBlock::Malformed));
        }
    }
}

#[test]
fn a_body_has_the_same_outcome_in_parts_and_no_part_escapes_a_check() {
    let mut node = Node::new(4, RICH_BALANCE);
    // All pay an account that the first opens.
    (0..6).for_each(|turn| node.admit(node.transfer(turn % 2, 9, 300, (turn / 2).into())).unwrap());
    let mut leader = node.draft();
    let stamp = leader.stamp(Hash([1; 32]));
    let parts = [200, 150, 1_000].map(|bytes| Bytes::from(node.fill(&mut leader, bytes)));
    let (body, whole) = ([stamp, parts.concat()].concat(), leader.finish());
    let after = |count: usize| {
        parts[..count].iter().fold(node.draft(), |draft, part| draft.apply_part(part, &node.chain).unwrap())
    };
    for count in 0..=3 {
        let block = after(count).apply(&body, &node.chain).unwrap();
        assert_eq!((block.transfers.len(), block.transfers.stamp()), (6, whole.transfers.stamp()));
        assert_eq!(
            (block.transfers.root(), block.state.summary()),
            (whole.transfers.root(), whole.state.summary())
        );
    }
    let mut forged = parts[1].to_vec();
    forged[20] ^= 1;
    assert_eq!(after(1).apply_part(&forged.into(), &node.chain).err(), Some(InvalidBlock::BadSignature));
    assert_eq!(after(0).apply_part(&body.into(), &node.chain).err(), Some(InvalidBlock::Malformed));
    assert_eq!(after(2).apply(&parts[0], &node.chain).err(), Some(InvalidBlock::Malformed));
}
