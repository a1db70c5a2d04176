//! Honest lanes, on links that may lose messages.

use std::collections::BTreeSet;

use tessel_lanes::{Message, Mtu, packers};
use tessel_protocol::{Parameters, Rules, Slot, ValidatorId, Wallet, fixture};

use crate::net::{Letter, Net};

#[test]
fn everyone_holds_each_transfer_once_however_often_it_is_offered() {
    for validators in [1, 4, 30] {
        let mut net = Net::new(validators);
        let transfers = net.transfers(0..300);
        for _ in 0..2 {
            net.offer(ValidatorId(validators - 1), &transfers);
            net.run(400, |_| true);
        }
        net.expect_all_to_hold(&transfers);
    }
}

/// Nothing has been paid, so the lane has its least quota. These are two seconds of that.
#[test]
fn b2034_a_lane_goes_on_packing_through_a_gap_between_blocks() {
    let (rules, slot_bytes) = (Rules::USUAL, 32_000_000);
    let mut net = Net::with(Parameters { rules, blocks_per_slot: 20, slot_bytes, ..fixture::PARAMETERS }, 25);
    let transfers = net.transfers(0..7_000);
    for some in transfers.chunks(700) {
        net.offer(net.packer(), some);
        net.run(300, |_| true);
    }
    net.run(500, |_| true);
    net.expect_all_to_hold(&transfers);
}

/// The others run a release without lanes, and so never greet it.
#[test]
fn b2066_a_lane_opens_for_a_few_validators_only_while_leaders_push_every_body() {
    for (rules, is_open) in [(Rules::V7, true), (Rules::V8, false)] {
        let mut net = Net::under(rules, 28);
        let few = Vec::from_iter(
            net.chain.validators().filter(|&it| it != net.packer()).take(2).chain([net.packer()]),
        );
        let passes = |letter: &mut Letter| few.contains(&letter.from) && few.contains(&letter.to);
        net.run(12_000, passes);
        let transfers = net.transfers(0..10);
        net.carry(few[0], &transfers);
        net.run(1_000, passes);
        assert!(few.iter().all(|&it| net.holdings(it).len() == if is_open { 10 } else { 0 }), "{rules:?}");
    }
}

#[test]
fn a_strangers_signature_on_a_transfer_does_not_keep_its_owners_out() {
    let mut net = Net::new(4);
    let own = net.transfers(0..1)[0];
    let copies = [Wallet::dev(1).sign_for(own.transfer), Wallet::dev(2).sign_for(own.transfer), own];
    for copy in copies.iter().chain(&copies) {
        net.offer(ValidatorId(3), &[*copy]);
        net.run(200, |_| true);
    }
    net.expect_all_to_hold(&copies);
}

#[test]
fn among_many_a_packer_sends_each_shard_once_and_nobody_needs_a_repair() {
    let mut net = Net::new(30);
    let (packer, transfers) = (net.packer(), net.transfers(0..150));
    let (mut dealt, mut most_shards) = (Vec::new(), 0);
    net.offer(packer, &transfers);
    net.run(400, |letter| {
        match &letter.message {
            Message::Deal(shard) => {
                dealt.push((shard.label.id, shard.index));
                most_shards = most_shards.max(shard.label.shards);
            }
            Message::Shard(_) => assert_ne!(letter.from, packer),
            message => assert!(!matches!(message, Message::Want { .. })),
        }
        true
    });
    net.expect_all_to_hold(&transfers);
    assert_eq!(BTreeSet::from_iter(&dealt).len(), dealt.len());
    let needed = net.held[0].iter().map(|held| held.bytes.div_ceil(1_024)).max().unwrap();
    assert!(needed >= 10 && usize::from(most_shards) <= needed + 2, "{most_shards} shards for {needed}");
}

#[test]
fn what_a_third_of_the_relays_keep_to_themselves_is_repaired() {
    let mut net = Net::new(30);
    let (packer, transfers) = (net.packer(), net.transfers(0..300));
    net.offer(packer, &transfers);
    let mut repairs = 0;
    net.run(2_000, |letter| {
        repairs += usize::from(matches!(letter.message, Message::Repair(_)));
        let is_shard = matches!(letter.message, Message::Shard(_) | Message::Repair(_));
        !(is_shard && letter.from != packer && letter.from.0 % 3 == 1)
    });
    net.expect_all_to_hold(&transfers);
    assert!(repairs > 0);
}

#[test]
fn shards_are_as_wide_as_two_thirds_ask_and_are_repaired_like_others() {
    let cases = [
        (30, 30, Mtu::Jumbo, 3_584),
        (30, 30, Mtu::Ethernet, 1_216),
        (30, 20, Mtu::Jumbo, 1_024),
        (7, 7, Mtu::Jumbo, 1_024),
    ];
    for (validators, asking, mtu, most) in cases {
        let mut net = Net::new(validators);
        net.find_mtu(mtu, asking);
        let (transfers, mut longest) = (net.transfers(0..300), 0);
        net.offer(net.packer(), &transfers);
        net.run(2_000, |letter| {
            longest = longest.max(letter.message.shard().map_or(0, |shard| shard.piece.len()));
            !matches!(&letter.message, Message::Shard(shard) if letter.to.0 == 3 && shard.index % 2 == 0)
        });
        net.expect_all_to_hold(&transfers);
        assert!((most * 7 / 8..=most).contains(&longest), "{longest}");
    }
}

#[test]
fn a_batch_that_is_lost_whole_is_missed_when_the_next_comes() {
    let mut net = Net::new(4);
    let transfers = net.transfers(0..3);
    for (transfer, is_lost) in transfers.iter().zip([false, true, false]) {
        net.offer(net.packer(), &[*transfer]);
        net.run(400, |letter| !(is_lost && matches!(letter.message, Message::Shard(_))));
    }
    net.expect_all_to_hold(&transfers);
}

#[test]
fn lanes_change_hands_one_at_a_time_and_everyone_gets_a_turn() {
    let chain = fixture::credulous_chain(60);
    let each = Vec::from_iter((0..4_000).map(|slot| packers(&chain, Slot(slot))));
    assert!(each.iter().all(|packers| (9..=16).contains(&packers.len())));
    assert!(each.windows(2).all(|pair| pair[1].difference(&pair[0]).count() <= 1));
    assert_eq!(BTreeSet::from_iter(each.iter().flatten()).len(), 60);
}
