use std::time::Duration;

use tessel_ledger::{Forward, Offer, Offers, Origin, Turn};
use tessel_protocol::{MAX_BODY_BYTES, Round, Slot, Time, Transfer, ValidatorId};

use crate::fixture::{Node, RICH_BALANCE, address, sign};

const FIRST: ValidatorId = ValidatorId(1);
const SECOND: ValidatorId = ValidatorId(2);
const QUICK: Duration = Duration::from_millis(200);

fn count(sent: &[Forward], to: ValidatorId) -> usize {
    sent.iter().filter(|forward| forward.to == to).map(|forward| forward.offers.0.len()).sum()
}

/// What a node forwards in the slot after its last final block.
fn next_slot(node: &mut Node) -> Vec<Forward> {
    node.aim(node.slot.0 + 1, &[FIRST]);
    node.drain()
}

#[test]
fn a_proposer_added_for_a_slot_gets_all_that_was_sent_for_it() {
    let mut node = Node::new(3, RICH_BALANCE);
    (0..20).for_each(|nonce| node.submit(1, nonce).unwrap());
    node.admit(node.transfer(2, 0, 1, 0), Origin::Peer(SECOND)).unwrap();
    assert_eq!(node.pool.next_forward(), None);
    assert_eq!(count(&next_slot(&mut node), FIRST), 20);
    node.aim(1, &[FIRST, SECOND]);
    let sent = node.drain();
    assert_eq!((count(&sent, FIRST), count(&sent, SECOND)), (0, 20));
}

#[test]
fn renewing_skips_what_an_unfinalized_block_holds() {
    let mut node = Node::new(2, RICH_BALANCE);
    (0..10).for_each(|nonce| node.submit(1, nonce).unwrap());
    next_slot(&mut node);
    node.pool.aim(node.now, Round(2), &[turn(2)], QUICK);
    node.pool.renew(&node.build(300).state, |_| None);
    assert_eq!(count(&node.drain(), SECOND), 6);
    node.pool.renew(&node.state, |_| None);
    assert_eq!(count(&node.drain(), SECOND), 4, "that block was skipped");
}

#[test]
fn a_burst_is_paced_and_repeated_with_back_off_until_its_proposer_answers() {
    let mut node = Node::new(2, RICH_BALANCE);
    (0..1_000).for_each(|nonce| node.submit(1, nonce).unwrap());
    node.aim(1, &[FIRST]);
    let start = node.now;
    let burst = node.pool.forward(start);
    assert_eq!((burst.len(), node.pool.forward(start).len()), (32, 0));
    let lost = &burst[0];
    node.pool.acknowledge(node.now, SECOND, lost.batch.unwrap());
    burst[1..].iter().for_each(|forward| node.pool.acknowledge(node.now, FIRST, forward.batch.unwrap()));
    let mut repeats = Vec::new();
    while let Some(now) = node.pool.next_forward() {
        for forward in node.pool.forward(now) {
            if forward.offers.transfers().eq(lost.offers.transfers()) {
                repeats.push(now.since(start));
            } else {
                node.pool.acknowledge(node.now, FIRST, forward.batch.unwrap());
            }
        }
    }
    assert_eq!(repeats, [10, 1_010, 3_010, 7_010]);
}

/// B73. The leader answers nothing for four seconds, and then turns out to have missed all but the last repeat.
#[test]
fn a_busy_leader_is_sent_nothing_twice_but_the_newest_datagram() {
    let mut node = Node::new(2, RICH_BALANCE);
    (0..700).for_each(|nonce| node.submit(1, nonce).unwrap());
    node.aim(1, &[FIRST]);
    let send = |node: &mut Node, ticks: std::ops::Range<u64>| {
        let sent = ticks.flat_map(|tick| node.pool.forward(node.now + 10 * tick));
        Vec::from_iter(sent.map(|it| (it.batch.unwrap(), Vec::from_iter(it.offers.transfers()))))
    };
    let (mut sent, repeats) = (send(&mut node, 0..40), send(&mut node, 40..400));
    assert_eq!(sent.iter().map(|(_, transfers)| transfers.len()).sum::<usize>(), 700);
    let newest = sent.pop().unwrap();
    assert!(repeats == vec![newest.clone(); 3], "{} repeats", repeats.len());
    node.pool.check().unwrap();
    node.pool.acknowledge(node.now, FIRST, newest.0);
    assert!(send(&mut node, 400..410) == sent);
    node.pool.check().unwrap();
}

#[test]
fn a_transfer_behind_a_gap_rests_until_its_account_changes() {
    let (mut node, mut elsewhere) = (Node::new(3, RICH_BALANCE), Node::new(3, RICH_BALANCE));
    node.submit(1, 1).unwrap();
    node.submit(2, 0).unwrap();
    let mut sent = Vec::new();
    for _ in 0..7 {
        sent.push(count(&next_slot(&mut node), FIRST));
        node.settle(&elsewhere.step().0);
    }
    assert_eq!(sent, [2, 2, 2, 2, 1, 1, 1]);
    elsewhere.submit(1, 0).unwrap();
    node.settle(&elsewhere.step().0);
    assert_eq!(count(&next_slot(&mut node), FIRST), 2);
}

/// Two minutes at 3,000 a second pile up on 16 nodes, a tenth of it from one wallet.
#[test]
fn a_backlog_drains_in_nearly_full_blocks_without_swamping_a_proposer() {
    const WALLETS: u32 = 20_000;
    let mut nodes: Vec<_> = (0..16).map(|_| Node::new(WALLETS, RICH_BALANCE)).collect();
    let mut nonces = vec![0; WALLETS as usize];
    let mut seed = 1u64;
    let mut draw = |below: u32| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) as u32 % below
    };
    for _ in 0..360_000 {
        let wallet = if draw(10) == 0 { 1 } else { draw(WALLETS) };
        nodes[draw(16) as usize].submit(wallet, nonces[wallet as usize]).unwrap();
        nonces[wallet as usize] += 1;
    }
    for node in &mut nodes {
        node.aim(0, &[SECOND]);
        node.drain();
    }
    let mut proposer = Node::new(WALLETS, RICH_BALANCE);
    let (mut blocks, mut most_offered) = (Vec::new(), 0);
    while nodes.iter().any(|node| !node.pool.is_empty()) && blocks.len() < 40 {
        let mut offered = 0;
        for (number, node) in (0..).zip(&mut nodes) {
            for signed in next_slot(node).iter().flat_map(|forward| forward.offers.transfers()) {
                _ = proposer.admit(signed.transfer, Origin::Peer(ValidatorId(number)));
                offered += 1;
            }
        }
        let block = proposer.build(MAX_BODY_BYTES);
        proposer.settle(&block);
        // The next slot has another proposer, which starts with nothing.
        proposer.pool.forget_peers_before(proposer.now + 1, usize::MAX);
        assert!(nodes.iter_mut().all(|node| node.settle(&block).is_empty()));
        blocks.push(block.transfers.len());
        most_offered = most_offered.max(offered);
    }
    println!("{} blocks, of {blocks:?} transfers; at most {most_offered} offered for one", blocks.len());
    assert!(blocks.len() <= 16 && most_offered <= 64_000);
}

/// The peer need not forward its rival to anyone.
#[test]
fn a_transfer_that_can_be_paid_is_renewed_though_a_peers_rival_came_first() {
    let mut node = Node::new(2, RICH_BALANCE);
    node.admit(node.transfer(1, 0, 7, 0), Origin::Peer(SECOND)).unwrap();
    node.submit(1, 0).unwrap();
    for _ in 0..10 {
        assert_eq!(count(&next_slot(&mut node), FIRST), 1);
        node.settle(&node.build(0));
    }
}

/// Wallet 1 pays the least fee through another node, which earns it credit. What it parks here is never paid.
#[test]
fn transfers_that_are_parked_within_credit_do_not_take_all_renewals() {
    const PAID: u64 = 1_000;
    let (mut node, mut elsewhere) = (Node::new(3, RICH_BALANCE), Node::new(3, RICH_BALANCE));
    let (honest, mut renewed) = (node.transfer(2, 0, 1, 0), Vec::new());
    for slot in 0..12 {
        let next = (slot + 1) * PAID;
        (next - PAID..next).for_each(|nonce| elsewhere.submit(1, nonce).unwrap());
        node.settle(&elsewhere.step().0);
        for (nonce, amount) in (next + 1..=next + PAID).flat_map(|nonce| [1, 2, 3, 4].map(|it| (nonce, it))) {
            let parked =
                Transfer { fee: 2, last_valid_slot: node.slot + 1, ..node.transfer(1, 0, amount, nonce) };
            node.admit(parked, Origin::Client).unwrap();
        }
        node.admit(honest, Origin::Client).unwrap();
        // These go to a leader that is dead.
        node.aim(2 * node.slot.0, &[SECOND]);
        node.drain();
        node.aim(2 * node.slot.0 + 1, &[FIRST]);
        renewed
            .push(node.drain().iter().flat_map(|it| it.offers.transfers()).any(|it| it.transfer == honest));
    }
    assert_eq!(renewed, [true; 12]);
}

/// A node among 1,200, whose clients send 100 transfers a second for so long, while its round lasts.
fn stalled(seconds: u64, leaders: &[ValidatorId]) -> Node {
    let mut node = Node::among(1_200, 2);
    node.aim(1, leaders);
    for second in 0..seconds {
        (0..100).for_each(|nonce| node.submit(1, 100 * second + nonce).unwrap());
        node.now = node.now + 1_000;
        node.send();
        node.drain();
    }
    node
}

/// What [`SECOND`] is sent for a round.
fn sent_for(node: &mut Node, round: u32) -> usize {
    node.aim(round, &[SECOND]);
    node.pool.check().unwrap();
    count(&node.drain(), SECOND)
}

#[test]
fn what_a_leader_is_sent_after_a_stall_does_not_grow_with_the_backlog() {
    // The next round's leader, one who takes an absent leader's place, and the first after all were absent.
    for (leaders, round) in [(&[FIRST][..], 2), (&[FIRST], 1), (&[], 1), (&[], 2)] {
        for seconds in [20, 100] {
            let sent = sent_for(&mut stalled(seconds, leaders), round);
            assert!(
                (300..=1_000).contains(&sent),
                "{sent} for round {round}, after {seconds} s with {leaders:?}"
            );
        }
    }
}

#[test]
fn a_burst_is_sent_again_whole_after_one_lost_round_but_not_after_each_of_many() {
    let mut node = Node::among(1_200, 2);
    (0..4_096).for_each(|nonce| node.submit(1, nonce).unwrap());
    let sent = Vec::from_iter((1..=10).map(|round| sent_for(&mut node, round)));
    assert_eq!(sent, [4_096, 4_096, 2_048, 1_024, 512, 256, 128, 64, 64, 64]);
}

fn turn(round: u32) -> Turn {
    Turn { round: Round(round), leader: ValidatorId(round as u16) }
}

/// What is sent for a quick round, while the blocks of so many rounds before it are `unseen`.
fn offered(node: &mut Node, round: u32, unseen: u32, in_time_until: Time) -> Vec<Offer> {
    node.pool.aim(node.now, Round(round), &[turn(round)], QUICK);
    node.pool.renew(&node.state, |it| (it.round.0 + unseen >= round).then_some(in_time_until));
    let sent = node.drain();
    assert!(sent.iter().all(|forward| forward.batch.is_none() && forward.to == turn(round).leader));
    sent.into_iter().flat_map(|forward| forward.offers.0).collect()
}

/// B116. Its leaders' turns are five rounds after the next, and no block comes to show what they took.
#[test]
fn a_far_node_spends_its_allowance_on_what_is_not_on_its_way() {
    let mut node = Node::among(1_200, 2);
    (0..1_000).for_each(|nonce| node.submit(1, nonce).unwrap());
    (1..=10).for_each(|round| _ = sent_for(&mut node, round));
    for (round, nonces) in (21..).zip([0..64, 0..128, 0..192, 128..256]) {
        let sent = offered(&mut node, round, 5, Time(u64::MAX));
        assert_eq!(Vec::from_iter(sent.iter().map(|it| it.signed.transfer.nonce)), Vec::from_iter(nonces));
    }
}

#[test]
fn what_a_leader_got_in_time_goes_to_the_next_as_a_spare_and_to_no_more_until_a_block_lacks_it() {
    let mut node = Node::new(2, RICH_BALANCE);
    let in_time = node.now;
    let spares = |node: &mut Node, round, unseen| {
        Vec::from_iter(
            offered(node, round, unseen, in_time).iter().map(|it| (it.signed.transfer.nonce, it.is_spare)),
        )
    };
    node.submit(1, 0).unwrap();
    assert_eq!(spares(&mut node, 1, 0), [(0, false)]);
    assert_eq!(spares(&mut node, 2, 1), [(0, true)]);
    node.submit(1, 1).unwrap();
    assert_eq!(spares(&mut node, 2, 1), [(1, false)]);
    assert_eq!(spares(&mut node, 3, 2), [(1, false)], "it was sent late");
    assert_eq!(spares(&mut node, 3, 0), [(0, false)]);
}

#[test]
fn a_batch_reads_back_and_is_shorter_for_one_senders_run() {
    let node = Node::new(2, RICH_BALANCE);
    let usual =
        |from, nonce| sign(Transfer { last_valid_slot: Slot(9_000), ..node.transfer(from, 0, 500, nonce) });
    let (amount, fee, nonce, tag) = (u64::MAX, u64::MAX, u64::MAX, Some(u64::MAX));
    let longest = |from| {
        let signed = sign(Transfer { fee, tag, ..node.transfer(from, 0, amount, nonce) });
        Offer { signed, waited_cs: u16::MAX, is_due: from % 2 == 0, is_spare: from % 3 == 0 }
    };
    let batches: [Offers; 3] = [
        (0..10).map(|from| usual(from, 0)).collect(),
        (0..10).map(|nonce| usual(1, nonce)).collect(),
        Offers((0..Offers::ALWAYS_FIT as u32).map(longest).collect()),
    ];
    let [apart, run, longest] = batches.map(|offers| {
        let bytes = borsh::to_vec(&offers).unwrap();
        assert_eq!(borsh::from_slice::<Offers>(&bytes).unwrap(), offers);
        assert!((0..bytes.len()).all(|cut| borsh::from_slice::<Offers>(&bytes[..cut]).is_err()));
        bytes.len()
    });
    assert_eq!((apart, run), (33 + 10 * 136, 65 + 10 * 104));
    assert!(longest <= Offers::MOST_BYTES);
}

#[test]
fn a_backlog_does_not_go_from_leader_to_leader_with_an_allowance_more_for_each() {
    let mut node = Node::among(1_200, 2);
    (0..1_000).for_each(|nonce| node.submit(1, nonce).unwrap());
    (1..=10).for_each(|round| _ = sent_for(&mut node, round));
    let sent = Vec::from_iter((21..27).map(|round| offered(&mut node, round, 1, Time(u64::MAX)).len()));
    assert_eq!(sent, [64, 128, 192, 192, 192, 192]);
}

/// It sends 50 in each round. Colluders then lead forty, and finalize some empty blocks.
#[test]
fn a_steady_wallets_whole_backlog_goes_to_the_first_honest_leader() {
    let mut node = Node::among(1_200, 2);
    for round in 0..100 {
        (0..50).for_each(|nonce| node.submit(1, u64::from(50 * round + nonce)).unwrap());
        sent_for(&mut node, round);
        if round < 60 || round % 8 == 0 {
            let block = node.build(if round < 60 { MAX_BODY_BYTES } else { 0 });
            node.pool.settle(Slot(round / 10), &block);
            node.state = block.state;
        }
    }
    assert_eq!(sent_for(&mut node, 100), 2_000);
}

/// Its first nonces went to another node, and the leader that this one first sent to was too far away.
#[test]
fn a_wallet_that_has_changed_its_node_is_renewed_whole_within_its_credit_or_once_the_gap_is_paid() {
    for (paid_before, paid_after) in [(1_000, 0), (0, 1_100)] {
        let (mut node, mut elsewhere) = (Node::among(1_200, 2), Node::among(1_200, 2));
        let mut pay = |node: &mut Node, count| {
            (0..count).for_each(|nonce| elsewhere.submit(1, nonce).unwrap());
            node.settle(&elsewhere.step().0);
        };
        pay(&mut node, paid_before);
        (1_100..2_100).for_each(|nonce| node.submit(1, nonce).unwrap());
        pay(&mut node, paid_after);
        assert!(sent_for(&mut node, 3) >= 750, "with {paid_before} paid before");
    }
}

#[test]
fn a_wallets_spares_are_sent_before_its_later_transfers() {
    let mut node = Node::new(2, RICH_BALANCE);
    node.submit(1, 0).unwrap();
    offered(&mut node, 1, 0, Time(u64::MAX));
    node.submit(1, 1).unwrap();
    let sent = offered(&mut node, 2, 1, Time(u64::MAX));
    assert!(sent.iter().map(|it| (it.signed.transfer.nonce, it.is_spare)).eq([(0, true), (1, false)]));
}

/// Blocks of 1 MB come five to a slot, which leaves over a third of it empty. This node has its share of each.
#[test]
fn known_b520_a_leader_is_sent_many_blocks_of_a_backlog_while_blocks_are_large() {
    let (mut node, mut leader) = (Node::quick_among(1_200, 3), Node::quick_among(1_200, 3));
    let mut sent = Vec::new();
    for (round, paid) in (1..=8).zip(0..) {
        (0..15).for_each(|nonce| node.submit(1, 15 * paid + nonce).unwrap());
        sent.push(offered(&mut node, round, 1, Time(u64::MAX)).len());
        let (own, others) = (11, 13_000);
        (0..own).for_each(|nonce| leader.submit(1, own * paid + nonce).unwrap());
        (0..others).for_each(|nonce| leader.submit(2, others * paid + nonce).unwrap());
        let block = leader.build(MAX_BODY_BYTES);
        for it in [&mut node, &mut leader] {
            it.pool.settle(Slot(round / 5), &block);
            it.state = block.state.clone();
        }
        assert!(!node.pool.is_crowded());
    }
    assert!(sent[7] > 3 * 11, "B520 seems to be mended: {sent:?}");
}

fn transfers(sent: &[Forward]) -> Vec<Transfer> {
    sent.iter().flat_map(|it| it.offers.transfers()).map(|it| it.transfer).collect()
}

/// Wallets 1 and 2 have paid so many transfers elsewhere, each with this fee.
fn after_paying(paid: [(u64, u64); 2]) -> Node {
    let (mut node, mut elsewhere) = (Node::new(4, RICH_BALANCE), Node::new(4, RICH_BALANCE));
    for (wallet, (count, fee)) in (1..).zip(paid) {
        submit_all(&mut elsewhere, wallet, 0..count, fee);
    }
    node.settle(&elsewhere.step().0);
    node
}

fn submit_all(node: &mut Node, wallet: u32, nonces: std::ops::Range<u64>, fee: u64) {
    for nonce in nonces {
        node.admit(Transfer { fee, ..node.transfer(wallet, 0, 1, nonce) }, Origin::Client).unwrap();
    }
}

/// Wallet 1 claims fees that it need never pay: behind a missing nonce, or in a run that one rival can void.
/// Wallet 2 is busy, and wallet 3 pays once. The lane has time for one burst.
#[test]
fn b679_claimed_fees_keep_nobody_out_of_a_lanes_first_burst() {
    for (first_nonce, is_open) in [(1_001, false), (1_001, true), (1_000, false), (1_000, true)] {
        let mut node = after_paying([(1_000, 2), (30, 1)]);
        node.aim(2, if is_open { &[FIRST] } else { &[] });
        submit_all(&mut node, 1, first_nonce..3_000, 1_000);
        submit_all(&mut node, 2, 30..80, 1);
        node.submit(3, 0).unwrap();
        node.aim(2, &[FIRST]);
        let sent = transfers(&node.send());
        let counts = [2, 3].map(|wallet| sent.iter().filter(|it| it.from == address(wallet)).count());
        assert_eq!(counts, [50, 1], "from nonce {first_nonce}");
    }
}

/// Blocks are full at a fee of 5. The payroll's first nonce is at another node, and each of 600 wallets offers only 1.
#[test]
fn b942_transfers_that_full_blocks_leave_out_take_no_turns_from_a_payroll_that_offers_more() {
    let (mut node, mut elsewhere) = (Node::new(603, RICH_BALANCE), Node::new(603, RICH_BALANCE));
    submit_all(&mut elsewhere, 1, 0..1_000, 100);
    submit_all(&mut elsewhere, 2, 0..60_000, 5);
    (0..2).for_each(|_| node.settle(&elsewhere.step().0).clear());
    (3..603).for_each(|wallet| node.submit(wallet, 0).unwrap());
    submit_all(&mut node, 1, 1_001..2_000, 100);
    node.aim(3, &[FIRST]);
    let sent = transfers(&node.send());
    assert!(sent.len() > 200 && sent.iter().all(|it| it.fee == 100), "{}", sent.len());
}

/// Blocks are full, and more wait here than one lane is renewed with.
#[test]
fn b1011_a_follower_sends_each_new_transfer_at_once_since_its_wait_begins_at_the_upstream() {
    let mut elsewhere = Node::among(1_200, 3);
    submit_all(&mut elsewhere, 0, 0..30_000, 1);
    let block = elsewhere.step().0;
    let sent = [false, true].map(|is_follower| {
        let mut node = Node::among(1_200, 3);
        node.pool.use_upstreams(is_follower);
        node.settle(&block);
        submit_all(&mut node, 1, 0..5_000, 1);
        next_slot(&mut node);
        node.now = node.now + 20_000;
        node.submit(2, 0).unwrap();
        transfers(&node.drain()).len()
    });
    assert_eq!(sent, [0, 1]);
}

/// A link beyond the host carries one datagram in ten, and the leader acknowledges only those.
#[test]
fn known_b268_forwarding_does_not_slow_down_for_a_link_that_drops_most_of_it() {
    let mut node = Node::new(2, RICH_BALANCE);
    submit_all(&mut node, 1, 0..5_000, 1);
    let bursts = Vec::from_iter((1..=8).map(|round| {
        node.aim(round, &[FIRST]);
        let burst = node.pool.forward(node.now);
        burst.iter().step_by(10).for_each(|it| node.pool.acknowledge(node.now, FIRST, it.batch.unwrap()));
        node.now = node.now + 1_000;
        burst.len()
    }));
    assert_eq!(bursts, [32; 8], "B268 seems to be mended");
}

/// Another node has its first nonce, and every transfer is useless until those before it have gone.
#[test]
fn b679_a_payroll_with_two_fees_is_forwarded_in_order_though_it_cannot_run_here() {
    let mut node = after_paying([(1_000, 1), (0, 1)]);
    (1_001..2_000).for_each(|nonce| submit_all(&mut node, 1, nonce..nonce + 1, 1 + nonce % 2 * 10));
    assert!(transfers(&next_slot(&mut node)).iter().map(|it| it.nonce).eq(1_001..2_000));
}

#[test]
fn b682_a_cancellation_is_forwarded_for_four_slots_in_the_originals_place_however_long_that_has_waited() {
    for (slots, is_held_for_a_peer) in [(1, false), (3, false), (5, false), (5, true)] {
        let mut node = Node::new(2, RICH_BALANCE);
        let rival = Transfer { fee: 10, ..node.transfer(1, 1, 0, 1) };
        node.submit(1, 1).unwrap();
        if is_held_for_a_peer {
            node.admit(rival, Origin::Peer(SECOND)).unwrap();
        }
        (0..slots).for_each(|_| _ = node.step());
        node.admit(rival, Origin::Client).unwrap();
        for slot in 0..6 {
            let expected = Vec::from_iter((slot < 4).then_some(rival));
            assert_eq!(transfers(&next_slot(&mut node)), expected, "slot {slot}, after {slots}");
            node.step();
        }
    }
}

#[test]
fn a_transfer_is_forwarded_again_once_the_rival_that_outbid_it_turns_out_to_be_an_overdraft() {
    let mut node = Node::new(2, 100);
    node.submit(1, 1).unwrap();
    node.admit(Transfer { fee: 10, ..node.transfer(1, 0, 90, 1) }, Origin::Client).unwrap();
    node.submit(1, 0).unwrap();
    assert_eq!(transfers(&next_slot(&mut node)), [0, 1].map(|nonce| node.transfer(1, 0, 1, nonce)));
}

/// Slow leaders cut their blocks at a few transfers, all of which pay 7.
#[test]
fn known_b813_fee_now_stays_at_the_least_at_a_node_that_holds_nothing_which_short_blocks_leave_out() {
    let (mut node, mut idle) = (Node::new(201, RICH_BALANCE), Node::new(201, RICH_BALANCE));
    node.submit(0, 0).unwrap();
    for wallet in 1..=200 {
        node.admit(Transfer { fee: 7, ..node.transfer(wallet, 0, 1, 0) }, Origin::Client).unwrap();
    }
    for _ in 0..5 {
        let block = node.build(2_000);
        assert_eq!(block.transfers.list().iter().map(|it| it.fee).min(), Some(7));
        node.settle(&block);
        idle.settle(&block);
    }
    assert_eq!(node.pool.fee_now(), 8, "the node that holds the backlog knows");
    assert_eq!(idle.pool.fee_now(), 1, "B813 seems to be mended");
}

/// Why B813 cannot be mended from the blocks. One leader is slow and has a backlog. The other is quick, and is offered
/// just what the first pays.
#[test]
fn the_same_blocks_are_made_where_the_least_fee_gets_in_and_where_it_does_not() {
    let (mut slow, mut quick) = (Node::new(201, RICH_BALANCE), Node::new(201, RICH_BALANCE));
    for wallet in 1..=200 {
        slow.admit(Transfer { fee: 7, ..slow.transfer(wallet, 0, 1, 0) }, Origin::Peer(SECOND)).unwrap();
    }
    for _ in 0..5 {
        let short = slow.build(2_000);
        short.transfers.list().iter().for_each(|&it| quick.admit(it, Origin::Peer(SECOND)).unwrap());
        assert_eq!(quick.step().0.transfers.list(), short.transfers.list());
        slow.settle(&short);
    }
    let gets_in = |mut leader: Node, most_bytes| {
        leader.submit(0, 0).unwrap();
        leader.build(most_bytes).transfers.list().iter().any(|it| it.fee == 1)
    };
    assert_eq!([gets_in(slow, 2_000), gets_in(quick, 2_000_000)], [false, true]);
}

/// This node led a round that was lost, and so holds a busy wallet's whole run. No other node has its last nonce.
#[test]
fn b550_a_former_leader_sends_its_own_clients_transfer_however_many_of_its_peers_come_before() {
    let mut node = Node::quick_among(1_200, 3);
    (0..500).for_each(|nonce| node.admit(node.transfer(1, 0, 1, nonce), Origin::Peer(SECOND)).unwrap());
    node.submit(1, 500).unwrap();
    let sent = next_slot(&mut node);
    let nonces = Vec::from_iter(sent.iter().flat_map(|it| it.offers.transfers()).map(|it| it.transfer.nonce));
    assert_eq!((nonces.first(), nonces.last()), (Some(&0), Some(&500)));
    assert!(nonces.len() < 100, "{}", nonces.len());
}
