//! A node's courier, and packers that say one thing and do another (P2).

use tessel_lanes::{Answer, Input, Message, packers};
use tessel_protocol::{Parameters, Rules, Slot, Time, Transfer, ValidatorId, Wallet, fixture};

use crate::net::{Letter, Net};

/// Enough for some to have no lane.
fn with_a_node() -> (Net, ValidatorId) {
    let net = Net::new(20);
    let packers = packers(&net.chain, Slot(0));
    let node = net.chain.validators().find(|it| !packers.contains(it)).unwrap();
    (net, node)
}

/// The first packer that is sent a parcel gets none, and answers each as `answer` says. Returns where the parcels went.
fn run_with_a_liar(net: &mut Net, ms: u64, answer: fn(u32) -> Message, sent: &mut Vec<ValidatorId>) {
    net.run(ms, |letter| {
        if let Message::Parcel(parcel) = &letter.message
            && !parcel.is_withdrawal()
        {
            sent.push(letter.to);
            if letter.to == sent[0] {
                *letter = Letter { from: letter.to, to: letter.from, message: answer(parcel.serial) };
            }
        }
        true
    });
}

#[test]
fn a_parcel_that_a_packer_swallows_or_detains_is_in_another_lane_within_a_second_and_the_next_avoids_it() {
    let swallow = |serial| Message::Taken { answer: Answer::Packed, serials: vec![serial], backlog_ms: 0 };
    let detain = |serial| Message::Taken { answer: Answer::Queued, serials: vec![serial], backlog_ms: 0 };
    for answer in [swallow, detain] {
        let ((mut net, node), mut sent) = (with_a_node(), Vec::new());
        let transfers = net.transfers(0..6);
        net.carry(node, &transfers[..5]);
        run_with_a_liar(&mut net, 1_000, answer, &mut sent);
        net.expect_all_to_hold(&transfers[..5]);

        run_with_a_liar(&mut net, 5_000, answer, &mut sent);
        net.carry(node, &transfers[5..]);
        run_with_a_liar(&mut net, 1_000, answer, &mut sent);
        net.expect_all_to_hold(&transfers);
        assert!(sent.len() == 3 && !sent[1..].contains(&sent[0]), "{sent:?}");
    }
}

/// The packer's worker is busy with another parcel for a second, and then packs whatever waits.
#[test]
fn b1541_a_parcel_that_leaves_a_queue_is_spread_once() {
    let (mut net, node) = with_a_node();
    let (transfers, mut first) = (net.transfers(0..5), None);
    net.carry(node, &transfers[..1]);
    net.run(5, |letter| {
        first = first.or(matches!(letter.message, Message::Parcel(_)).then_some(letter.to));
        true
    });
    net.run(1_000, |_| true);
    let first = first.unwrap();
    net.stalled = Some((first, Default::default()));
    net.post_parcels(first, first, &transfers[1..2], false);
    net.run(50, |_| true);
    net.carry(node, &transfers[2..]);
    // It hears nothing of other lanes meanwhile.
    let is_heard = |letter: &mut Letter| letter.to != first || letter.message.shard().is_none();
    net.run(400, is_heard);
    for job in net.stalled.take().unwrap().1 {
        net.handle(first, Input::Done(job.run()));
    }
    net.run(200, is_heard);
    assert_eq!(net.holdings(node), transfers);
}

/// So many packers say that they have a queue.
fn make_busy(net: &mut Net, lanes: usize) {
    let busy = Vec::from_iter(packers(&net.chain, Slot(0)).into_iter().take(lanes));
    net.run(2_000, |letter| {
        if let Message::Welcome(welcome) = &mut letter.message {
            welcome.backlog_ms = Some(if busy.contains(&letter.from) { 150 } else { 0 });
        }
        true
    });
}

#[test]
fn b1541_while_the_lanes_are_busy_a_transfer_that_every_node_has_is_spread_once() {
    let (mut net, _) = with_a_node();
    make_busy(&mut net, 12);
    let transfers = net.transfers(0..4);
    net.chain.clone().validators().for_each(|node| _ = net.carry(node, &transfers));
    net.run(400, |_| true);
    net.expect_all_to_hold(&transfers);
}

#[test]
fn b1541_a_parcel_keeps_its_place_while_the_lanes_are_busy() {
    let parcels_sent = |busy_lanes| {
        let ((mut net, node), mut sent) = (with_a_node(), Vec::new());
        make_busy(&mut net, busy_lanes);
        net.carry(node, &net.transfers(0..5));
        let detain =
            |serial| Message::Taken { answer: Answer::Queued, serials: vec![serial], backlog_ms: 150 };
        run_with_a_liar(&mut net, 500, detain, &mut sent);
        sent.len()
    };
    assert_eq!([parcels_sent(3), parcels_sent(12)], [2, 1]);
}

#[test]
fn a_packer_that_calls_a_wallets_next_transfer_early_twice_is_avoided() {
    let ((mut net, node), mut sent) = (with_a_node(), Vec::new());
    let refuse = |serial| Message::Taken { answer: Answer::Early, serials: vec![serial], backlog_ms: 0 };
    let transfers = net.transfers(0..1);
    let mut pool = net.carry(node, &transfers);
    for _ in 0..3 {
        run_with_a_liar(&mut net, 400, refuse, &mut sent);
        pool.on_early(&std::mem::take(&mut net.early));
        pool.review_packed(Time(0), true, 15);
        net.release(node, &mut pool);
    }
    net.expect_all_to_hold(&transfers);
    assert!(sent.len() == 3 && sent[1] == sent[0], "{sent:?}");
}

/// It packs each when it comes again, a block later.
#[test]
fn known_b1824_a_packer_that_calls_each_transfer_early_once_is_never_avoided() {
    let ((mut net, node), mut sent) = (with_a_node(), Vec::new());
    let refuse = |serial| Message::Taken { answer: Answer::Early, serials: vec![serial], backlog_ms: 0 };
    let transfers = net.transfers(0..10);
    for transfer in transfers.chunks(1) {
        let mut pool = net.carry(node, transfer);
        run_with_a_liar(&mut net, 200, refuse, &mut sent);
        pool.on_early(&std::mem::take(&mut net.early));
        pool.review_packed(Time(0), true, 15);
        net.release(node, &mut pool);
        net.run(400, |_| true);
        net.finalize(transfer);
    }
    net.expect_all_to_hold(&transfers);
    assert_eq!(
        sent, [sent[0]; 10],
        "B1824 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

#[test]
fn a_transfer_that_another_node_has_got_into_a_lane_is_not_spread_again() {
    let (mut net, node) = with_a_node();
    let (transfers, mut parcels) = (net.transfers(0..5), 0);
    net.offer(net.packer(), &transfers);
    net.run(300, |_| true);
    net.carry(node, &transfers);
    net.run(5_000, |letter| {
        parcels += usize::from(matches!(letter.message, Message::Parcel(_)));
        true
    });
    net.expect_all_to_hold(&transfers);
    assert_eq!(parcels, 1);
}

#[test]
fn b1497_a_transfer_that_is_handed_over_again_before_it_is_seen_does_not_go_round_for_ever() {
    let (mut net, node) = with_a_node();
    let (transfers, mut parcels) = (net.transfers(0..5), 0);
    (0..2).for_each(|_| _ = net.carry(node, &transfers));
    net.run(10_000, |letter| {
        parcels += usize::from(matches!(letter.message, Message::Parcel(_)));
        true
    });
    assert_eq!(parcels, 2);
    assert!(transfers.iter().all(|it| net.holdings(node).contains(it)));
}

/// A stranger's signing, which no block would take, offers more than the replacement.
#[test]
fn b2033_a_replacement_gets_into_a_full_lane_and_nothing_else_does() {
    let (rules, slot_bytes) = (Rules::USUAL, 500_000);
    let mut net = Net::with(Parameters { rules, blocks_per_slot: 20, slot_bytes, ..fixture::PARAMETERS }, 4);
    let (node, backlog) = (ValidatorId(2), net.transfers(0..1_500));
    net.offer(ValidatorId(3), &[Wallet::dev(3).sign_for(Transfer { fee: 99, ..backlog[0].transfer })]);
    net.run(100, |_| true);
    net.offer(node, &backlog);
    let packer = net.packer();
    let close_the_others = |letter: &mut Letter| {
        if let Message::Welcome(welcome) = &mut letter.message {
            welcome.backlog_ms.take_if(|_| letter.from != packer);
        }
        true
    };
    net.run(2_000, close_the_others);
    let mut held = net.holdings(node);
    assert!((500..1_400).contains(&held.len()), "{}", held.len());
    let (replacement, fresh) = (net.transfers_of(0, 2, 0..1), net.transfers_of(1, 50, 0..1));
    for late in [&fresh, &replacement] {
        net.offer(node, late);
        net.run(200, close_the_others);
    }
    held.insert(2, replacement[0]);
    net.expect_all_to_hold(&held);

    // No lane has its rival, which a packer may yet have in its queue.
    let rivals = [1, 2].map(|fee| net.transfers_of(2, fee, 0..1)[0]);
    net.carry(packer, &rivals);
    net.run(200, close_the_others);
    assert!(net.holdings(node).contains(&rivals[1]) && !net.holdings(node).contains(&rivals[0]));
}

#[test]
fn b1826_packers_that_make_the_lanes_seem_busy_detain_a_parcel_for_little_longer_than_they_say() {
    let (mut net, node) = with_a_node();
    let liars = Vec::from_iter(packers(&net.chain, Slot(0)).into_iter().take(7));
    let mut lie = |letter: &mut Letter| {
        match &mut letter.message {
            Message::Welcome(welcome) if liars.contains(&letter.from) => welcome.backlog_ms = Some(101),
            Message::Parcel(parcel) if liars.contains(&letter.to) && !parcel.is_withdrawal() => {
                let message =
                    Message::Taken { answer: Answer::Queued, serials: vec![parcel.serial], backlog_ms: 101 };
                *letter = Letter { from: letter.to, to: letter.from, message };
            }
            _ => {}
        }
        true
    };
    net.run(2_000, &mut lie);
    for wallet in 0..4 {
        let transfer = net.transfers_of(wallet, 1, 0..1);
        net.carry(node, &transfer);
        net.run(2_000, &mut lie);
        assert!(net.holdings(node).contains(&transfer[0]), "{wallet}");
    }
}
