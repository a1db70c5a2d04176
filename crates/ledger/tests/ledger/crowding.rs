//! Who comes first when blocks, lanes or the pool's room are short.

use std::collections::HashMap;

use tessel_ledger::{Draft, Executed, Pool, Refusal};
use tessel_protocol::{MAX_BODY_BYTES, Slot, Time, Transfer};

use crate::fixture::{Node, RICH_BALANCE, address};

const SMALL: usize = 100;
/// Each of these tests' transfers takes 73 bytes.
const TEN_TRANSFERS_BYTES: usize = 730;

fn paying(node: &Node, from: u32, nonce: u64, fee: u64) -> Transfer {
    Transfer { fee, ..node.transfer(from, 0, 1, nonce) }
}

/// Offers a transfer, a millisecond after the last.
fn offer(node: &mut Node, from: u32, nonce: u64, fee: u64) -> Result<(), Refusal> {
    node.now = node.now + 1;
    node.admit(paying(node, from, nonce, fee))
}

fn wallets<'a>(transfers: impl IntoIterator<Item = &'a Transfer>) -> Vec<u32> {
    let wallet = |transfer: &Transfer| (0..).find(|&wallet| address(wallet) == transfer.from).unwrap();
    transfers.into_iter().map(wallet).collect()
}

fn senders(block: &Executed) -> Vec<u32> {
    wallets(block.transfers.list())
}

/// All that the pool holds, in the order in which it hands that on.
fn released(node: &mut Node) -> Vec<Transfer> {
    node.in_order().iter().map(|signed| signed.transfer).collect()
}

#[test]
fn a_block_takes_the_highest_fees_and_then_the_oldest_however_many_one_wallet_has() {
    let mut node = Node::new(50, RICH_BALANCE);
    (0..6).for_each(|nonce| offer(&mut node, 1, nonce, 1).unwrap());
    (10..50).for_each(|wallet| offer(&mut node, wallet, 0, 1).unwrap());
    (0..3).for_each(|nonce| offer(&mut node, 2, nonce, 2).unwrap());
    assert_eq!(senders(&node.build(TEN_TRANSFERS_BYTES)), [2, 2, 2, 1, 1, 1, 1, 1, 1, 10]);
}

/// This node was never sent the wallet's earlier nonces, so it holds only transfers that cannot run.
#[test]
fn a_busy_wallet_that_pays_more_is_first_on_a_parent_that_is_not_final() {
    let (mut before, mut node) = (Node::new(500, RICH_BALANCE), Node::with_limit(500, RICH_BALANCE, SMALL));
    (0..8).for_each(|nonce| offer(&mut before, 1, nonce, 2).unwrap());
    node.settle(&before.step().0);
    (8..13).for_each(|nonce| offer(&mut before, 1, nonce, 2).unwrap());
    (10..250).for_each(|wallet| _ = offer(&mut node, wallet, 0, 1));
    (13..21).for_each(|nonce| offer(&mut node, 1, nonce, 2).unwrap());
    (250..500).for_each(|wallet| _ = offer(&mut node, wallet, 0, 1));
    let mut draft = Draft::new(&before.step().0.state, &node.chain, Slot(3));
    node.fill(&mut draft, TEN_TRANSFERS_BYTES);
    assert_eq!(senders(&draft.finish()), [1, 1, 1, 1, 1, 1, 1, 1, 10, 11]);
}

/// The same wallet has never paid, so its fee is believed only once the earlier nonces are final.
#[test]
fn a_new_wallet_that_pays_more_keeps_its_room_and_is_first_once_the_parent_is_final() {
    let (mut before, mut node) = (Node::new(500, RICH_BALANCE), Node::with_limit(500, RICH_BALANCE, SMALL));
    (0..5).for_each(|nonce| offer(&mut before, 1, nonce, 2).unwrap());
    (10..250).for_each(|wallet| _ = offer(&mut node, wallet, 0, 1));
    (5..13).for_each(|nonce| offer(&mut node, 1, nonce, 2).unwrap());
    (250..500).for_each(|wallet| _ = offer(&mut node, wallet, 0, 1));
    node.settle(&before.step().0);
    assert_eq!(senders(&node.build(TEN_TRANSFERS_BYTES)), [1, 1, 1, 1, 1, 1, 1, 1, 10, 11]);
}

#[test]
fn a_fee_that_will_not_be_paid_buys_nothing() {
    let mut node = Node::with_limit(200, 1_000, SMALL);
    // High fees behind a low one, and a low one with a rival that is an overdraft.
    (0..40).for_each(|nonce| offer(&mut node, 1, nonce, 1 + 9 * nonce.min(1)).unwrap());
    node.admit(Transfer { fee: 2, ..node.transfer(2, 0, 500, 0) }).unwrap();
    [900, 1].into_iter().for_each(|fee| offer(&mut node, 2, 1, fee).unwrap());
    (10..20).for_each(|wallet| offer(&mut node, wallet, 0, 2).unwrap());
    assert_eq!(senders(&node.build(TEN_TRANSFERS_BYTES + 1)), [2, 10, 11, 12, 13, 14, 15, 16, 17, 18]);
    (20..108).for_each(|wallet| offer(&mut node, wallet, 0, 2).unwrap());
    assert!((0..40).all(|nonce| !node.pool.contains(&paying(&node, 1, nonce, 1 + 9 * nonce.min(1)).id())));
}

#[test]
fn a_tenth_more_replaces_a_transfer_however_often_and_the_losers_hear_that_their_nonce_is_used() {
    let mut node = Node::new(2, RICH_BALANCE);
    (100..104).for_each(|fee| offer(&mut node, 1, 0, fee).unwrap());
    assert_eq!(offer(&mut node, 1, 0, 113), Err(Refusal::Outbid { needed: 114 }));
    [114, 126].into_iter().for_each(|fee| offer(&mut node, 1, 0, fee).unwrap());
    assert_eq!(node.pool.take_evicted().len(), 2);
    let winner = paying(&node, 1, 0, 126);
    node.pass();
    assert_eq!(released(&mut node)[0], winner);
    let (block, failed) = node.step();
    assert_eq!(block.transfers.list(), [winner]);
    assert!(failed.iter().map(|&(_, why)| why).eq([Refusal::NonceUsed; 3]));
}

#[test]
fn a_full_pool_gives_the_youngest_of_the_cheapest_back_and_names_the_fee() {
    let mut node = Node::with_limit(200, RICH_BALANCE, SMALL);
    (1..=100).rev().for_each(|wallet| offer(&mut node, wallet, 0, 5).unwrap());
    let outbid = Refusal::Outbid { needed: 6 };
    assert_eq!((offer(&mut node, 101, 0, 5), node.pool.fee_now()), (Err(outbid), 6));
    assert_eq!(offer(&mut node, 101, 0, 6), Ok(()));
    assert_eq!(node.pool.take_evicted(), [(paying(&node, 1, 0, 5).id(), outbid)]);
}

/// A pool that is full at a fee of 50, but for wallet 1's first transfer.
fn full_but_for(first_fee: u64) -> Node {
    let mut node = Node::with_limit(200, RICH_BALANCE, SMALL);
    offer(&mut node, 1, 0, first_fee).unwrap();
    (2..=100).for_each(|wallet| offer(&mut node, wallet, 0, 50).unwrap());
    node
}

/// B138.
#[test]
fn the_fee_that_is_named_gets_a_transfer_in_however_little_it_offered() {
    for (wallet, nonce) in [(101, 0), (1, 1)] {
        let mut node = full_but_for(100);
        assert_eq!(offer(&mut node, wallet, nonce, 1), Err(Refusal::Outbid { needed: 51 }));
        assert_eq!(offer(&mut node, wallet, nonce, 51), Ok(()));
    }
}

/// B138.
#[test]
fn the_fee_that_is_named_gets_a_transfer_in_that_was_given_back() {
    let mut node = full_but_for(1);
    offer(&mut node, 101, 0, 50).unwrap();
    assert_eq!(node.pool.take_evicted(), [(paying(&node, 1, 0, 1).id(), Refusal::Outbid { needed: 51 })]);
    assert_eq!(offer(&mut node, 1, 0, 51), Ok(()));
}

/// B138.
#[test]
fn no_fee_is_named_for_a_transfer_that_an_earlier_nonce_holds_down() {
    let mut node = full_but_for(5);
    for fee in [5, 6, 1_000] {
        assert_eq!(offer(&mut node, 1, 1, fee), Err(Refusal::Busy));
    }
}

#[test]
fn parked_transfers_give_way_whatever_they_promise_and_however_often_they_are_offered() {
    let mut node = Node::with_limit(200, RICH_BALANCE, SMALL);
    let park = |node: &mut Node| (1..200).for_each(|nonce| _ = offer(node, 1, nonce, 1_000));
    park(&mut node);
    // A wallet whose first nonce went elsewhere, and others that can run.
    let mut honest: Vec<_> = (1..10).map(|nonce| (2, nonce)).collect();
    honest.extend((10..70).map(|wallet| (wallet, 0)));
    honest.iter().for_each(|&(from, nonce)| offer(&mut node, from, nonce, 1).unwrap());
    park(&mut node);
    assert!(honest.iter().all(|&(from, nonce)| node.pool.contains(&paying(&node, from, nonce, 1).id())));
}

#[test]
fn a_wallet_that_empties_itself_loses_its_room() {
    let (mut node, mut elsewhere) = (Node::with_limit(200, 10_000, SMALL), Node::new(200, 10_000));
    (0..100).for_each(|nonce| offer(&mut node, 1, nonce, 50).unwrap());
    elsewhere.admit(elsewhere.transfer(1, 0, 9_999, 0)).unwrap();
    node.settle(&elsewhere.step().0);
    assert!((10..85).all(|wallet| offer(&mut node, wallet, 0, 1).is_ok()));
    assert_eq!(wallets(&released(&mut node)[..75]), Vec::from_iter(10..85));
}

#[test]
fn release_goes_by_fee_and_then_age_and_a_late_high_fee_passes_what_is_unsent() {
    let mut node = Node::new(5, RICH_BALANCE);
    (1..=500).for_each(|nonce| offer(&mut node, 4, nonce, 99).unwrap());
    (0..500).for_each(|nonce| offer(&mut node, 2, nonce, 1).unwrap());
    offer(&mut node, 1, 0, 1).unwrap();
    let order = |transfers: &[Transfer]| {
        let mut order = wallets(transfers);
        order.dedup();
        order
    };
    node.pool.on_packed(node.now, &[], true);
    let first = Vec::from_iter(node.pool.release(node.now).iter().map(|it| it.signed.transfer));
    assert_eq!(order(&first), [2]);
    offer(&mut node, 3, 0, 2).unwrap();
    let next = Vec::from_iter(node.pool.release(node.now).iter().map(|it| it.signed.transfer));
    assert_eq!(order(&next), [3]);
    assert_eq!(order(&released(&mut node)), [3, 2, 1, 4]);
}

#[test]
fn the_fee_to_get_in_follows_the_last_two_slots() {
    let (mut leader, mut node) = (Node::new(3, RICH_BALANCE), Node::new(3, RICH_BALANCE));
    (0..100).for_each(|nonce| offer(&mut leader, 1, nonce, 1).unwrap());
    (0..20_000).for_each(|nonce| offer(&mut leader, 2, nonce, 7).unwrap());
    let fees = [(); 3].map(|()| {
        node.settle(&leader.step().0);
        node.pool.fee_now()
    });
    assert_eq!(fees, [8, 8, 1]);
}

/// B118. Transfers that open accounts are so long that a full slot holds few.
#[test]
fn the_fee_to_get_in_rises_when_long_transfers_fill_a_slot() {
    for (waiting, fee_now) in [(10_000, 1), (18_000, 8)] {
        let (mut leader, mut voter) = (Node::new(3, RICH_BALANCE), Node::new(3, RICH_BALANCE));
        for nonce in 0..waiting {
            let opening = leader.transfer(1, 3 + nonce, 1, nonce.into());
            let transfer = leader.verified(Transfer { fee: 7, tag: Some(u64::MAX), ..opening });
            leader.pool.admit(transfer, leader.now).unwrap();
        }
        let mut draft = leader.draft();
        let body = leader.fill(&mut draft, MAX_BODY_BYTES);
        leader.settle(&draft.finish());
        voter.settle(&voter.draft().apply(&body, &voter.chain).unwrap());
        assert_eq!([leader.pool.fee_now(), voter.pool.fee_now()], [fee_now; 2]);
        assert_eq!(voter.pool.is_crowded(), fee_now > 1);
    }
}

/// Rivals, gaps, overdrafts and expiries in a tiny pool. The fixture checks the invariants after every step.
#[test]
fn no_accepted_transfer_leaves_without_a_word_or_stays_unpaid_for_no_reason() {
    for mut seed in 0..200_u64 {
        let mut draw = |below: u64| {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (seed >> 33) % below
        };
        let mut node = Node::with_limit(5, 200, 12);
        let mut owed = HashMap::new();
        for _ in 0..400 {
            let from = draw(5) as u32;
            let nonce = node.state.get(from).unwrap().nonce + draw(4);
            let transfer = node.transfer(from, draw(5) as u32, 40 * draw(3), nonce);
            let transfer = Transfer {
                fee: 1 + draw(3),
                last_valid_slot: node.slot + 1 + 20 * draw(2) as u32,
                ..transfer
            };
            node.now = node.now + draw(2);
            if node.admit(transfer).is_ok() {
                owed.insert(transfer.id(), transfer);
            }
            let mut told = node.pool.take_evicted();
            if draw(25) == 0 {
                let is_roomy = draw(2) == 0;
                let block = node.build(if is_roomy { MAX_BODY_BYTES } else { 150 });
                let was_payable = |transfer: &Transfer| {
                    let [before, after] =
                        [&node.state, &block.state].map(|it| it.find(&transfer.from).unwrap().1);
                    after.nonce == transfer.nonce
                        && before.nonce == transfer.nonce
                        && transfer.cost() <= Some(before.balance)
                };
                let held = owed.values().filter(|transfer| node.pool.contains(&transfer.id()));
                assert!(!(is_roomy && held.into_iter().any(was_payable)));
                owed.retain(|id, _| block.transfers.position(id).is_none());
                told.extend(node.settle(&block));
            }
            assert!(told.iter().all(|(id, _)| owed.remove(id).is_some()));
            assert!(owed.len() == node.pool.len() && owed.keys().all(|id| node.pool.contains(id)));
        }
    }
}

#[test]
fn the_rival_that_counts_as_paid_is_the_one_that_a_block_takes() {
    let mut node = Node::with_limit(200, 10_000, SMALL);
    (0..99).for_each(|nonce| offer(&mut node, 1, nonce, 50).unwrap());
    let emptying = Transfer { fee: 50, ..node.transfer(1, 0, 9_950, 0) };
    node.pool.admit(node.verified(emptying), Time(0)).unwrap();
    node.pass();
    (10..80).for_each(|wallet| _ = offer(&mut node, wallet, 0, 1));
    assert_eq!(senders(&node.build(MAX_BODY_BYTES)), Vec::from_iter([1].into_iter().chain(10..80)));
}

/// Has wallet 1 pay `count` transfers elsewhere, so that all this pool knows of them is the final block.
fn earn_credit(node: &mut Node, count: u64) {
    let mut elsewhere = Node::new(200, 10_000);
    (0..count).for_each(|nonce| offer(&mut elsewhere, 1, nonce, 1).unwrap());
    node.settle(&elsewhere.step().0);
}

/// Half of the room is out of their reach.
#[test]
fn wallets_that_are_emptied_at_the_last_moment_have_kept_nobody_out() {
    for squatters in [100..101, 100..108] {
        let mut node = Node::with_limit(200, 10_000, SMALL);
        earn_credit(&mut node, 15);
        let squat = |node: &mut Node| {
            for wallet in squatters.clone() {
                (0..100).for_each(|nonce| _ = offer(node, wallet, nonce, 50));
            }
        };
        squat(&mut node);
        assert_eq!(node.pool.fee_now(), 1);
        (15..35).for_each(|nonce| offer(&mut node, 1, nonce, 1).unwrap());
        (10..30).for_each(|wallet| offer(&mut node, wallet, 0, 1).unwrap());
        squat(&mut node);
        for wallet in squatters {
            node.admit(Transfer { fee: 51, ..node.transfer(wallet, 0, 9_949, 0) }).unwrap();
        }
        assert_eq!(senders(&node.build(MAX_BODY_BYTES)).iter().filter(|&&wallet| wallet < 100).count(), 40);
    }
}

#[test]
fn parked_transfers_of_many_wallets_leave_room_for_a_busy_wallet_that_waits_for_a_block() {
    let mut node = Node::with_limit(200, 10_000, SMALL);
    earn_credit(&mut node, 20);
    (25..55).for_each(|nonce| offer(&mut node, 1, nonce, 1).unwrap());
    for id in 1..50 {
        (1..9).for_each(|nonce| _ = offer(&mut node, 100 + id, nonce, 50));
    }
    assert!((25..55).all(|nonce| node.pool.contains(&paying(&node, 1, nonce, 1).id())));
}

#[test]
fn credit_is_twice_what_was_paid_and_lasts_two_slots() {
    let mut node = Node::new(200, 10_000);
    earn_credit(&mut node, 20);
    let credits = [(); 3].map(|()| {
        let credit =
            (1..99).filter(|&gap| node.pool.is_earned(1, gap, &paying(&node, 1, 20 + gap, 1))).count();
        node.step();
        credit
    });
    assert_eq!(credits, [40, 40, 0]);
}

#[test]
fn an_id_that_only_begins_like_a_held_one_is_not_held() {
    let mut node = Node::with_limit(200, 1_000, SMALL);
    offer(&mut node, 1, 0, 1).unwrap();
    let mut id = paying(&node, 1, 0, 1).id();
    assert!(node.pool.contains(&id));
    id.0[31] ^= 1;
    assert!(!node.pool.contains(&id));
}

#[test]
fn other_payers_pass_most_of_a_payroll_that_pays_the_same_and_it_gets_all_the_room_that_they_leave() {
    const BLOCK_BYTES: usize = 500_000;
    let mut node = Node::quick(102);
    (0..20_000).for_each(|nonce| node.submit(1, nonce).unwrap());
    node.now = node.now + 100;
    (2..102).for_each(|wallet| node.submit(wallet, 0).unwrap());
    let is_others = |transfer: &&Transfer| transfer.from != address(1);
    let block = node.build(BLOCK_BYTES).transfers;
    assert_eq!(block.list().iter().filter(is_others).count(), 100);
    assert!(block.len() > BLOCK_BYTES / 74, "{block:?}");
    let sent = released(&mut node);
    assert_eq!((sent.len(), sent[..5_000].iter().filter(is_others).count()), (20_100, 100));
}

#[test]
fn a_pool_has_room_for_a_slots_worth() {
    let limits =
        [Node::new(1, 1), Node::quick(1)].map(|node| Pool::limit_on(&node.chain, Pool::DEFAULT_LIMIT));
    assert_eq!(limits, [80_000, 106_640]);
}

#[test]
fn a_dear_transfer_ranks_by_its_own_fee_once_the_cheap_one_before_it_is_paid() {
    let mut node = Node::new(3, RICH_BALANCE);
    offer(&mut node, 1, 0, 1).unwrap();
    let block = node.build(100);
    offer(&mut node, 1, 1, 9).unwrap();
    offer(&mut node, 2, 0, 5).unwrap();
    assert_eq!(wallets(&released(&mut node)), [2, 1, 1]);
    node.settle(&block);
    assert_eq!(wallets(&released(&mut node)), [1, 2]);
}
