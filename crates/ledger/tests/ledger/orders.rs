//! The pool with orders, changes of settings and spending keys.
//!
//! Here a block holds only what the pool has released by itself, so one that it forgets to release stays unpaid.

use std::collections::HashMap;

use tessel_ledger::{Executed, Pool, Refusal, Released};
use tessel_protocol::{Choice, MAX_BODY_BYTES, Serial, SignedTransfer, Slot, Transfer, TransferId};

use crate::fixture::{Node, PACKER, address, sign};

const BALANCE: u64 = 1_000_000;
const ORDERS: Choice = Choice { takes_orders: true, requires_tags: false, spending_key: None };
const LIFETIME: u32 = 8;

type Failed = Vec<(TransferId, Refusal)>;

/// Wallets 0 to 2 take orders, and have paid for many scattered numbers. Each has [`BALANCE`] left.
fn node(limit: usize) -> Node {
    let mut node = Node::newest(6, BALANCE + 100_000, limit);
    let changes =
        [0, 1, 2].map(|wallet| sign(Transfer { fee: 100_000, ..change(&node, wallet, ORDERS, 0).transfer }));
    assert_eq!(finalize(&mut node, &changes).0.transfers.len(), 3);
    node
}

fn change(node: &Node, wallet: u32, choice: Choice, number: u64) -> SignedTransfer {
    sign(choice.transfer(node.chain.id(), address(wallet), number, 1_000, Slot(u32::MAX)).unwrap())
}

/// From wallet 0 to wallet 5.
fn order(node: &Node, number: u64, amount: u64, fee: u64) -> SignedTransfer {
    sign(Transfer { fee, ..node.transfer(0, 5, amount, Serial::Order(number).nonce().unwrap()) })
}

fn by_key(signed: SignedTransfer, key: u32) -> SignedTransfer {
    SignedTransfer { signer: Some(address(key)), ..signed }
}

fn naming(key: u32) -> Choice {
    Choice { spending_key: Some(address(key)), ..ORDERS }
}

fn admit(node: &mut Node, signed: SignedTransfer) -> Result<(), Refusal> {
    let outcome = node.pool.admit(signed.verify(&node.chain).unwrap(), node.now);
    assert_eq!(node.pool.check(), Ok(()));
    outcome
}

/// A block of what can run among these becomes final, and the pool is told as a replica tells it.
fn finalize(node: &mut Node, transfers: &[SignedTransfer]) -> (Executed, Failed) {
    let mut draft = node.draft();
    draft.take(&[&node.batch(transfers)], &mut Vec::new(), MAX_BODY_BYTES);
    let block = draft.finish();
    node.now = node.now + node.chain.slot_ms();
    let mut failed = node.settle(&block);
    failed.extend(node.pool.drop_barred(node.now));
    node.pool.review_packed(node.now, true, LIFETIME);
    assert_eq!(node.pool.check(), Ok(()));
    (block, failed)
}

/// So many blocks, each of what the pool has just released. Returns how many were paid, and which failed.
fn run(node: &mut Node, blocks: u32) -> (usize, Failed) {
    (0..blocks).fold((0, Vec::new()), |(paid, earlier), _| {
        let released = node.drain();
        let (block, failed) = finalize(node, &released);
        (paid + block.transfers.len(), [earlier, failed].concat())
    })
}

fn id(signed: SignedTransfer) -> TransferId {
    signed.transfer.id()
}

#[test]
fn orders_are_due_in_any_order_and_wait_for_no_nonce() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    node.submit(0, 5).unwrap();
    node.pool.on_packed(node.now, &[], true);
    for number in [9, 2, 7, 0, 1 << 40] {
        let signed = order(&node, number, 5, 1);
        admit(&mut node, signed).unwrap();
    }
    let released = node.pool.release(node.now);
    assert!(released.iter().map(|it| it.ticket.bid()).eq([Some(1); 5]));
    let (block, failed) = finalize(&mut node, &Vec::from_iter(released.iter().map(|it| it.signed)));
    assert_eq!((block.transfers.len(), failed, node.pool.len()), (5, vec![], 1));
}

#[test]
fn a_repeat_hears_that_its_order_is_paid_even_once_the_money_has_gone() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let [first, repeat] = [1, 2].map(|fee| order(&node, 4, BALANCE - 2, fee));
    admit(&mut node, first).unwrap();
    assert_eq!(run(&mut node, 1), (1, vec![]));
    assert_eq!([first, repeat].map(|it| admit(&mut node, it)), [Err(Refusal::NonceUsed); 2]);
}

#[test]
fn of_an_orders_rivals_the_dearest_is_due_and_the_others_are_told_when_any_is_paid() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let rivals = [10, 11, 13, 12].map(|fee| order(&node, 4, 5, fee));
    rivals.into_iter().for_each(|it| admit(&mut node, it).unwrap());
    let fifth = order(&node, 4, 5, 14);
    assert_eq!(admit(&mut node, fifth), Err(Refusal::Outbid { needed: 15 }));
    node.pass();
    assert_eq!(node.in_order()[0], rivals[2]);
    let (_, failed) = finalize(&mut node, &rivals[..1]);
    assert!(failed.into_iter().eq(rivals[1..].iter().map(|&it| (id(it), Refusal::NonceUsed))));
}

#[test]
fn what_other_workers_pay_through_other_nodes_ends_only_the_same_order_here() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let own = [1, 2, 3].map(|number| order(&node, number, 5, 1));
    own.into_iter().for_each(|it| admit(&mut node, it).unwrap());
    let others = [own[0], order(&node, 2, 5, 7), order(&node, 9, 500, 1), sign(node.transfer(0, 5, 1, 0))];
    assert_eq!(finalize(&mut node, &others).1, [(id(own[1]), Refusal::NonceUsed)]);
    assert_eq!((run(&mut node, 1), node.pool.len()), ((1, vec![]), 0));
}

#[test]
fn an_order_whose_money_another_worker_has_spent_blames_no_packer_and_goes_again_when_money_comes() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let (own, other) = (order(&node, 1, BALANCE / 2, 1), order(&node, 2, BALANCE / 2, 1));
    admit(&mut node, own).unwrap();
    assert_eq!(node.drain(), [own]);
    assert_eq!(finalize(&mut node, &[other, own]).0.transfers.len(), 1);
    for _ in 0..3 * LIFETIME {
        assert!(
            node.pass().is_empty() && node.pool.review_packed(node.now + 9_000, true, LIFETIME).is_empty()
        );
        assert_eq!(node.drain(), []);
    }
    let deposit = sign(node.transfer(3, 0, 2, 0));
    finalize(&mut node, &[deposit]);
    assert_eq!(run(&mut node, 1), (1, vec![]));
}

/// The account never changes, so only the ranks can show that the second has become payable.
#[test]
fn b1475_an_order_is_released_once_the_one_that_had_the_money_expires() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let first = sign(Transfer { last_valid_slot: node.slot + 3, ..order(&node, 1, BALANCE / 2, 1).transfer });
    let second = order(&node, 2, BALANCE / 2, 1);
    [first, second].into_iter().for_each(|it| admit(&mut node, it).unwrap());
    node.pool.on_packed(node.now, &[], true);
    assert_eq!(node.pool.release(node.now).len(), 1);
    let failed = Vec::from_iter((0..3).flat_map(|_| finalize(&mut node, &[]).1));
    assert_eq!((failed, node.drain()), (vec![(id(first), Refusal::Expired)], vec![second]));
}

/// Wallet 0 has named wallet 3's key, which has signed an order that the pool has released. Then it names wallet 4's.
/// Also returns what that block made fail.
fn with_a_replaced_key() -> (Node, SignedTransfer, Failed) {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let (changes, signed) =
        ([(3, 1), (4, 2)].map(|(key, it)| change(&node, 0, naming(key), it)), order(&node, 1, 5, 1));
    assert_eq!(admit(&mut node, by_key(signed, 3)), Err(Refusal::NotSpendingKey));
    admit(&mut node, changes[0]).unwrap();
    assert_eq!(run(&mut node, 1), (1, vec![]));
    admit(&mut node, by_key(signed, 3)).unwrap();
    node.drain();
    let (block, failed) = finalize(&mut node, &[changes[1], by_key(signed, 3)]);
    assert_eq!(block.transfers.len(), 1);
    (node, signed, failed)
}

#[test]
fn an_order_by_a_key_that_has_been_replaced_is_given_back() {
    let (mut node, signed, failed) = with_a_replaced_key();
    assert_eq!(failed, [(id(signed), Refusal::NotSpendingKey)]);
    assert_eq!(admit(&mut node, by_key(signed, 5)), Err(Refusal::NotSpendingKey));
    assert_eq!(run(&mut node, 4), (0, vec![]));
}

#[test]
fn b1420_the_accounts_signature_or_the_new_keys_takes_the_place_of_the_old_keys() {
    for signer in [None, Some(address(4))] {
        let (mut node, signed, _) = with_a_replaced_key();
        admit(&mut node, SignedTransfer { signer, ..signed }).unwrap();
        assert_eq!(run(&mut node, 5), (1, vec![]), "signed by {signer:?}");
    }
}

#[test]
fn the_accounts_signature_takes_the_place_of_a_key_that_is_about_to_be_replaced() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let ([first, second], signed) =
        ([(3, 1), (4, 2)].map(|(key, it)| change(&node, 0, naming(key), it)), order(&node, 1, 5, 1));
    finalize(&mut node, &[first]);
    admit(&mut node, by_key(signed, 3)).unwrap();
    node.drain();
    admit(&mut node, signed).unwrap();
    assert_eq!(finalize(&mut node, &[second]).1, []);
    assert_eq!(run(&mut node, 1), (1, vec![]));
}

/// Four signings of the order 1 by wallet 3's key, which offer nearly the whole balance. Then most of the money is spent.
fn with_dear_overdrafts() -> (Node, [SignedTransfer; 4]) {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let naming = change(&node, 0, naming(3), 1);
    finalize(&mut node, &[naming]);
    let rivals = [1, 2, 3, 4].map(|amount| by_key(order(&node, 1, amount, BALANCE * 9 / 10), 3));
    rivals.into_iter().for_each(|it| admit(&mut node, it).unwrap());
    let spending = order(&node, 2, BALANCE / 2, 1);
    assert_eq!(finalize(&mut node, &[spending]).1, []);
    assert_eq!(run(&mut node, 3 * LIFETIME), (0, vec![]));
    (node, rivals)
}

#[test]
fn b2032_what_waits_for_funds_is_given_back_as_soon_as_the_settings_forbid_it() {
    let no_orders = Choice { takes_orders: false, ..naming(3) };
    for (choice, refusal) in [(naming(4), Refusal::NotSpendingKey), (no_orders, Refusal::NoOrders)] {
        let (mut node, rivals) = with_dear_overdrafts();
        let change = change(&node, 0, choice, 2);
        assert_eq!(finalize(&mut node, &[change]).1, rivals.map(|it| (id(it), refusal)));
    }
}

#[test]
fn b2032_rivals_that_cannot_be_paid_outbid_nothing() {
    let (mut node, rivals) = with_dear_overdrafts();
    let [payment, cancellation] = [(100, 1), (0, 2)].map(|(amount, fee)| order(&node, 1, amount, fee));
    assert_eq!([payment, cancellation].map(|it| admit(&mut node, it)), [Ok(()); 2]);
    assert_eq!(node.pool.take_evicted(), [(id(rivals[0]), Refusal::Stalled)]);
    assert_eq!(run(&mut node, 1).0, 1);
}

/// Hands what the pool releases to a strict packer, and returns what that takes. It finds a wallet early unless that keeps
/// to its credit, and takes nothing that the settings forbid.
fn pack_strictly(node: &mut Node) -> Vec<SignedTransfer> {
    let mut packed = Vec::new();
    while let released @ [_, ..] = &node.pool.release(node.now)[..] {
        for Released { ticket, signed, .. } in released {
            if ticket.is_rationed() && node.state.check_settings(&node.chain, signed).is_ok() {
                node.pool.on_packed(node.now, &[(*ticket, PACKER)], false);
                packed.push(*signed);
            } else {
                node.pool.on_early(&[*ticket]);
            }
        }
        assert_eq!(node.pool.check(), Ok(()));
    }
    packed
}

/// Returns how many each of so many blocks paid.
fn run_strictly(node: &mut Node, blocks: u32) -> Vec<usize> {
    let pay = |_| {
        let packed = pack_strictly(node);
        finalize(node, &packed).0.transfers.len()
    };
    (0..blocks).map(pay).collect()
}

#[test]
fn b2030_orders_that_a_packer_finds_early_go_in_step_with_what_is_paid() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    run(&mut node, 2);
    for number in 0..2_000 {
        let signed = order(&node, number, 5, 1);
        admit(&mut node, signed).unwrap();
    }
    assert_eq!(run_strictly(&mut node, 10), [0, 1, 3, 9, 25, 69, 189, 517, 1_187, 0]);
    assert!(node.pool.is_empty());
}

#[test]
fn b2030_a_wallet_that_keeps_to_its_credit_sends_its_best_bid_first() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    run(&mut node, 2);
    let orders =
        Vec::from_iter((0..100).map(|number| order(&node, number, 5, if number == 70 { 9 } else { 1 })));
    orders.iter().for_each(|&it| admit(&mut node, it).unwrap());
    run_strictly(&mut node, 1);
    assert_eq!(pack_strictly(&mut node), [orders[70]]);
}

#[test]
fn b2031_an_unfunded_order_holds_up_no_later_one_and_can_be_cancelled() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    for number in 0..50 {
        let signed = order(&node, number, BALANCE / 10, 1);
        admit(&mut node, signed).unwrap();
    }
    assert_eq!(run_strictly(&mut node, 12).iter().sum::<usize>(), 9);
    let later = [order(&node, 50, 1, 1), order(&node, 9, 0, 2)];
    later.into_iter().for_each(|it| admit(&mut node, it).unwrap());
    assert_eq!(run_strictly(&mut node, 3).iter().sum::<usize>(), 2);
    assert!(later.iter().all(|&it| !node.pool.contains(&id(it))));
}

#[test]
fn b2031_an_order_that_a_strict_lane_will_never_take_is_given_back_and_holds_up_no_other() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let (bare, tagged) =
        (order(&node, 1, 5, 2), sign(Transfer { tag: Some(7), ..order(&node, 2, 5, 1).transfer }));
    [bare, tagged].into_iter().for_each(|it| admit(&mut node, it).unwrap());
    pack_strictly(&mut node);
    let demand = change(&node, 5, Choice { requires_tags: true, ..ORDERS }, 0);
    assert_eq!(finalize(&mut node, &[demand]).1, [(id(bare), Refusal::TagMissing)]);
    assert_eq!(run_strictly(&mut node, 1), [1]);
}

#[test]
fn a_transfer_that_blocks_leave_out_is_given_back_if_its_payee_has_come_to_demand_a_tag() {
    let mut node = node(Pool::DEFAULT_LIMIT);
    let bare = [order(&node, 1, 5, 1), sign(node.transfer(3, 5, 1, 0))];
    bare.into_iter().for_each(|it| admit(&mut node, it).unwrap());
    node.drain();
    let demand = change(&node, 5, Choice { requires_tags: true, ..ORDERS }, 0);
    assert_eq!(finalize(&mut node, &[demand]).0.transfers.len(), 1);
    assert_eq!(run(&mut node, 4), (0, bare.map(|it| (id(it), Refusal::TagMissing)).into()));
    assert_eq!(admit(&mut node, bare[0]), Err(Refusal::TagMissing));
}

#[test]
fn a_snapshot_does_not_say_that_a_paid_order_failed_and_keeps_the_unpaid() {
    let (mut node, mut elsewhere) = (node(Pool::DEFAULT_LIMIT), node(Pool::DEFAULT_LIMIT));
    let [paid, unpaid] = [1, 2].map(|number| order(&node, number, 5, 1));
    [paid, unpaid].into_iter().for_each(|it| admit(&mut node, it).unwrap());
    (node.state, node.slot) = (finalize(&mut elsewhere, &[paid]).0.state, Slot(9));
    assert_eq!(node.pool.skip_to(node.slot, node.state.clone()), [(id(paid), Refusal::HistoryUnavailable)]);
    assert_eq!((run(&mut node, 1), node.pool.len()), ((1, vec![]), 0));
}

#[test]
fn one_wallets_orders_at_a_high_fee_keep_no_other_wallet_out_of_a_full_pool() {
    let mut node = node(100);
    for number in 0..200 {
        let signed = order(&node, number, 5, 50);
        _ = admit(&mut node, signed);
    }
    assert_eq!((1..6).map(|wallet| node.submit(wallet, 0)).collect::<Vec<_>>(), [Ok(()); 5]);
}

#[test]
fn nothing_leaves_without_a_word_and_all_that_can_be_paid_is_in_the_end() {
    mix(12, Node::drain);
}

/// The pool's own check runs after each step, and says if a wallet that can pay has nothing queued or sent.
#[test]
fn b2030_nor_does_anything_that_can_be_paid_stay_behind_in_strict_lanes() {
    mix(12, pack_strictly);
    mix(30, pack_strictly);
}

/// Orders, nonces, changes, keys, rivals, overdrafts and expiries in a tiny pool, beside other nodes' transfers,
/// lost batches, crowded lanes and snapshots.
fn mix(limit: usize, pack: fn(&mut Node) -> Vec<SignedTransfer>) {
    for first_seed in 0..300_u64 {
        let mut seed = first_seed;
        let mut draw = |below: u64| {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (seed >> 33) % below
        };
        let (mut node, mut owed, mut others) = (node(limit), HashMap::new(), Vec::new());
        let mut changes = [1; 3];
        for step in 0..300 + 3 * u64::from(LIFETIME) {
            let (is_calm, from) = (step >= 300, draw(3) as u32);
            let nonce = match draw(3) {
                0 => node.state.get(from).unwrap().nonce + draw(3),
                _ => Serial::Order(step / 8 + draw(4)).nonce().unwrap(),
            };
            let (fee, last_valid_slot) = (1 + draw(3), node.slot + 1 + [0, 3, 900][draw(3) as usize]);
            let amount = [0, 1, BALANCE / 3][draw(3) as usize];
            let mut signed =
                sign(Transfer { fee, last_valid_slot, ..node.transfer(from, draw(3) as u32, amount, nonce) });
            match draw(30) {
                0 => signed = change(&node, from, naming(3 + draw(2) as u32), changes[from as usize]),
                1..6 => signed = by_key(signed, 3 + draw(2) as u32),
                _ => {}
            }
            if draw(4) == 0 {
                others.extend((!is_calm).then_some(signed));
            } else if !is_calm && admit(&mut node, signed).is_ok() {
                owed.entry(id(signed)).or_insert(signed);
            }
            // Another node may have one of these paid in the next block.
            assert!(
                node.pool.take_evicted().iter().all(|(id, _)| owed.remove(id).is_some()),
                "seed {first_seed}"
            );
            let mut told = Vec::new();
            if is_calm || draw(12) == 0 {
                let mut lanes = std::mem::take(&mut others);
                let released = pack(&mut node);
                lanes.extend(released.into_iter().filter(|_| is_calm || draw(3) > 0));
                node.pool.on_packed(node.now, &[], !is_calm && draw(3) == 0);
                let (block, failed) = finalize(&mut node, &lanes);
                for paid in
                    block.transfers.list().iter().filter(|it| matches!(it.serial(), Serial::Settings(_)))
                {
                    changes[node.state.find(&paid.from).unwrap().0 as usize] += 1;
                }
                owed.retain(|id, _| block.transfers.position(id).is_none());
                told.extend(failed);
            } else if draw(100) == 0 {
                let mut draft = node.draft();
                draft.take(&[&node.batch(&others)], &mut Vec::new(), MAX_BODY_BYTES);
                (node.state, node.slot) = (draft.finish().state, node.slot + 1);
                told.extend(node.pool.skip_to(node.slot, node.state.clone()));
            }
            assert!(
                told.iter().all(|(id, _)| owed.remove(id).is_some()),
                "seed {first_seed}, step {step}: {told:?}"
            );
            assert!(
                owed.len() == node.pool.len() && owed.keys().all(|id| node.pool.contains(id)),
                "seed {first_seed}"
            );
        }
        let left = node.in_order();
        assert_eq!(finalize(&mut node, &left).0.transfers.list(), [], "seed {first_seed}");
    }
}
