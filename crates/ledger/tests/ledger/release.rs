//! When the pool hands a transfer to the lanes, and when it does so again (P2).

use tessel_ledger::Released;
use tessel_protocol::{MAX_BODY_BYTES, Transfer, ValidatorId};

use crate::fixture::{Node, PACKER, RICH_BALANCE, address};

const LIFETIME: u32 = 15;

/// Has all that the pool releases packed.
fn pack(node: &mut Node, is_crowded: bool) -> Vec<Released> {
    let released = node.pool.release(node.now);
    let tickets = Vec::from_iter(released.iter().map(|it| (it.ticket, PACKER)));
    node.pool.on_packed(node.now, &tickets, is_crowded);
    released
}

/// A block with room becomes final, and pays nothing. Returns the packers that are blamed.
fn pass_over(node: &mut Node) -> Vec<ValidatorId> {
    leave_out(node, true)
}

fn leave_out(node: &mut Node, had_room: bool) -> Vec<ValidatorId> {
    node.pass();
    node.now = node.now + 1_000;
    node.pool.review_packed(node.now, had_room, LIFETIME)
}

#[test]
fn a_transfer_that_blocks_leave_out_goes_again_and_its_packer_is_blamed() {
    let mut node = Node::new(2, RICH_BALANCE);
    node.submit(1, 0).unwrap();
    assert!(matches!(pack(&mut node, false)[..], [Released { is_again: false, .. }]));
    for _ in 0..3 {
        assert_eq!(pass_over(&mut node), []);
        assert!(pack(&mut node, false).is_empty());
    }
    assert_eq!(pass_over(&mut node), [PACKER]);
    assert!(matches!(pack(&mut node, false)[..], [Released { is_again: true, .. }]));
}

#[test]
fn a_transfer_behind_a_gap_is_spread_once_until_the_gap_is_filled() {
    let mut node = Node::new(2, RICH_BALANCE);
    node.submit(1, 1).unwrap();
    assert_eq!(Vec::from_iter(pack(&mut node, false).iter().map(|it| it.ticket.bid())), [None]);
    for _ in 0..3 * LIFETIME {
        assert_eq!(pass_over(&mut node), []);
        assert!(pack(&mut node, false).is_empty());
    }
    node.submit(1, 0).unwrap();
    let mut nonces = Vec::from_iter(pack(&mut node, false).iter().map(|it| it.signed.transfer.nonce));
    nonces.sort_unstable();
    assert_eq!(nonces, [0, 1]);
}

#[test]
fn while_the_lanes_are_crowded_few_go_and_a_higher_fee_passes_those_that_wait() {
    let mut node = Node::new(200, RICH_BALANCE);
    node.pool.on_packed(node.now, &[], true);
    (1..199).for_each(|wallet| node.submit(wallet, 0).unwrap());
    assert_eq!(node.pool.release(node.now).len(), 16);
    assert!(node.pool.release(node.now).is_empty());
    let dearer = Transfer { fee: 9, ..node.transfer(199, 0, 1, 0) };
    node.admit(dearer).unwrap();
    assert_eq!(Vec::from_iter(node.pool.release(node.now).iter().map(|it| it.signed.transfer)), [dearer]);
}

/// Has all that the pool releases packed in crowded lanes, and returns the nonces.
fn nonces_in_a_crowd(node: &mut Node) -> Vec<u64> {
    node.pool.on_packed(node.now, &[], true);
    let releases = std::iter::repeat_with(|| pack(node, true)).take_while(|it| !it.is_empty());
    releases.flatten().map(|it| it.signed.transfer.nonce).collect()
}

#[test]
fn while_the_lanes_are_crowded_a_transfer_far_ahead_waits_for_the_nonce_before_it() {
    let mut node = after_paying([(100, 1), (0, 1)]);
    submit_all(&mut node, 1, 105..107, 1);
    assert!(nonces_in_a_crowd(&mut node).is_empty());
    submit_all(&mut node, 1, 100..105, 1);
    assert!(nonces_in_a_crowd(&mut node).into_iter().eq(100..107));
}

/// Another node has the even nonces. Each block pays 100, and a second and a beat are 1.25 blocks here.
#[test]
fn b1401_in_crowded_lanes_a_wallet_at_two_nodes_goes_ahead_in_step_with_what_it_pays() {
    let (mut node, mut elsewhere) = (Node::new(2, RICH_BALANCE), Node::new(2, RICH_BALANCE));
    (1..4_000).step_by(2).for_each(|nonce| node.submit(1, nonce).unwrap());
    let mut sent = nonces_in_a_crowd(&mut node);
    assert!(sent.is_empty());
    for paid in (0..1_000).step_by(100) {
        submit_all(&mut elsewhere, 1, paid..paid + 100, 1);
        node.settle(&elsewhere.step().0);
        node.pool.review_packed(node.now, false, LIFETIME);
        sent.extend(nonces_in_a_crowd(&mut node));
    }
    let ahead = sent.iter().max().unwrap() - 1_000;
    assert!((200..=250).contains(&ahead), "{ahead}");
}

#[test]
fn b1541_in_crowded_lanes_a_nonce_behind_a_gap_waits_while_blocks_have_room() {
    let (mut node, mut elsewhere) = (Node::new(2, RICH_BALANCE), Node::new(2, RICH_BALANCE));
    node.submit(1, 101).unwrap();
    for (paid, sent) in [(0..100, vec![]), (100..101, vec![101])] {
        submit_all(&mut elsewhere, 1, paid, 1);
        node.settle(&elsewhere.step().0);
        node.pool.review_packed(node.now, true, LIFETIME);
        assert_eq!(nonces_in_a_crowd(&mut node), sent);
    }
}

#[test]
fn what_a_packer_finds_early_goes_again_as_its_wallets_credit_grows() {
    let (mut node, mut elsewhere) = (Node::new(2, RICH_BALANCE), Node::new(2, RICH_BALANCE));
    submit_all(&mut node, 1, 0..100, 1);
    let tickets = Vec::from_iter(node.pool.release(node.now).iter().map(|it| it.ticket));
    node.pool.on_early(&tickets);
    assert!(node.drain().is_empty());
    pass_over(&mut node);
    assert!(node.drain().iter().map(|it| it.transfer.nonce).eq(0..1));
    submit_all(&mut elsewhere, 1, 0..10, 1);
    node.settle(&elsewhere.step().0);
    node.pool.review_packed(node.now, true, LIFETIME);
    assert!(node.drain().iter().map(|it| it.transfer.nonce).eq(10..=30));
}

#[test]
fn b1402_while_the_lanes_seem_crowded_a_packer_is_blamed_only_if_a_block_had_room() {
    for had_room in [false, true] {
        let mut node = Node::new(2, RICH_BALANCE);
        node.submit(1, 0).unwrap();
        pack(&mut node, true);
        let blamed = Vec::from_iter((0..4).flat_map(|_| leave_out(&mut node, had_room)));
        assert_eq!(blamed, Vec::from_iter(had_room.then_some(PACKER)));
        assert_eq!(pack(&mut node, true).len(), usize::from(had_room));
    }
}

fn submit_all(node: &mut Node, wallet: u32, nonces: std::ops::Range<u64>, fee: u64) {
    nonces.for_each(|nonce| node.admit(Transfer { fee, ..node.transfer(wallet, 0, 1, nonce) }).unwrap());
}

fn transfers(released: Vec<Released>) -> Vec<Transfer> {
    released.iter().map(|it| it.signed.transfer).collect()
}

/// Wallets 1 and 2 have paid so many transfers elsewhere, each with this fee.
fn after_paying(paid: [(u64, u64); 2]) -> Node {
    let (mut node, mut elsewhere) = (Node::new(603, RICH_BALANCE), Node::new(603, RICH_BALANCE));
    (1..).zip(paid).for_each(|(wallet, (count, fee))| submit_all(&mut elsewhere, wallet, 0..count, fee));
    node.settle(&elsewhere.step().0);
    node
}

#[test]
fn offering_a_parked_transfer_again_does_not_have_it_spread_again() {
    let mut node = Node::new(2, RICH_BALANCE);
    let sent = [(); 2 * LIFETIME as usize].map(|()| {
        submit_all(&mut node, 1, 1..21, 1);
        pass_over(&mut node);
        pack(&mut node, false).len()
    });
    assert_eq!((sent[0], sent.iter().sum()), (20, 20));
}

#[test]
fn a_burst_that_a_packer_has_lost_goes_again_whole() {
    let mut node = Node::new(2, RICH_BALANCE);
    submit_all(&mut node, 1, 0..8_000, 1);
    assert_eq!(node.drain().len(), 8_000);
    (0..4).for_each(|_| _ = pass_over(&mut node));
    assert_eq!(node.drain().len(), 8_000);
}

/// This chain pays under 40,000 in a second and a beat.
#[test]
fn b1488_a_payroll_goes_only_as_far_ahead_as_the_chain_can_soon_pay() {
    let (mut node, mut elsewhere) = (Node::new(2, RICH_BALANCE), Node::new(2, RICH_BALANCE));
    submit_all(&mut node, 1, 0..45_000, 1);
    let ahead = node.drain().len() as u64;
    assert!((35_000..40_000).contains(&ahead), "{ahead}");
    for paid in [0, 1_000] {
        submit_all(&mut elsewhere, 1, paid..paid + 1_000, 1);
        node.settle(&elsewhere.step().0);
        node.pool.review_packed(node.now, false, LIFETIME);
        assert!(node.drain().iter().map(|it| it.transfer.nonce).eq(ahead + paid..ahead + paid + 1_000));
    }
}

/// Its first nonces went to another node, which has them paid only when this one's batches have expired.
#[test]
fn a_wallet_that_has_changed_its_node_goes_again_whole_once_the_gap_is_paid() {
    let (mut node, mut elsewhere) = (Node::new(2, RICH_BALANCE), Node::new(2, RICH_BALANCE));
    submit_all(&mut node, 1, 1_100..2_100, 1);
    assert_eq!(node.drain().len(), 1_000);
    (0..=LIFETIME).for_each(|_| _ = pass_over(&mut node));
    submit_all(&mut elsewhere, 1, 0..1_100, 1);
    node.settle(&elsewhere.step().0);
    pass_over(&mut node);
    assert!(node.drain().iter().map(|it| it.transfer.nonce).eq(1_100..2_100));
}

/// Wallet 1 claims fees that it need never pay: behind a missing nonce, or from 1,000 in a run that one rival can void.
/// Wallet 2 is busy, and wallet 3 pays once. Returns how many of theirs go first: at once, or among 256 in crowded lanes.
fn beside_claims(first_nonce: u64, is_crowded: bool) -> [usize; 2] {
    let mut node = after_paying([(1_000, 2), (30, 1)]);
    node.pool.on_packed(node.now, &[], is_crowded);
    submit_all(&mut node, 1, first_nonce..3_000, 1_000);
    submit_all(&mut node, 2, 30..80, 1);
    node.submit(3, 0).unwrap();
    let mut sent = transfers(pack(&mut node, is_crowded));
    if is_crowded {
        (0..16).for_each(|_| sent.extend(transfers(pack(&mut node, true))));
        sent.truncate(256);
    }
    [2, 3].map(|wallet| sent.iter().filter(|it| it.from == address(wallet)).count())
}

#[test]
fn b679_claimed_fees_keep_nobody_out_of_the_first_release() {
    for (first_nonce, is_crowded) in [(1_001, false), (1_001, true), (1_000, false)] {
        assert_eq!(beside_claims(first_nonce, is_crowded), [50, 1], "from {first_nonce}, {is_crowded}");
    }
}

#[test]
fn known_b1485_a_run_that_one_rival_can_void_keeps_others_out_of_crowded_lanes() {
    assert_eq!(
        beside_claims(1_000, true),
        [0, 0],
        "B1485 is mended: add this case to the test above, and take it out of docs/known-issues.md"
    );
}

/// Another node has its first nonce, and every transfer is useless until those before it have gone.
#[test]
fn b679_a_payroll_with_two_fees_goes_in_order_though_it_cannot_run_here() {
    let mut node = after_paying([(1_000, 1), (0, 1)]);
    (1_001..2_000).for_each(|nonce| submit_all(&mut node, 1, nonce..nonce + 1, 1 + nonce % 2 * 10));
    assert!(node.drain().iter().map(|it| it.transfer.nonce).eq(1_001..2_000));
}

/// The payroll's first nonce is at another node, and each of 600 wallets offers only 1.
#[test]
fn b942_cheap_transfers_take_no_turns_from_a_payroll_that_offers_more() {
    let mut node = after_paying([(1_000, 100), (0, 5)]);
    (3..603).for_each(|wallet| node.submit(wallet, 0).unwrap());
    submit_all(&mut node, 1, 1_001..2_000, 100);
    assert!(node.drain()[..999].iter().all(|it| it.transfer.fee == 100));
}

#[test]
fn b682_a_cancellation_is_spread_at_once_however_long_the_original_has_waited() {
    for blocks in [1, 5, 3 * LIFETIME] {
        let mut node = Node::new(2, RICH_BALANCE);
        node.submit(1, 1).unwrap();
        node.drain();
        (0..blocks).for_each(|_| _ = pass_over(&mut node));
        let rival = Transfer { fee: 10, ..node.transfer(1, 1, 0, 1) };
        node.admit(rival).unwrap();
        assert_eq!(transfers(pack(&mut node, false)), [rival], "after {blocks}");
    }
}

#[test]
fn b2033_a_cancellation_goes_in_a_stall_though_the_lanes_are_crowded() {
    let mut node = Node::new(2, RICH_BALANCE);
    submit_all(&mut node, 1, 0..3, 1);
    node.drain();
    let rivals = [0, 2].map(|nonce| Transfer { fee: 2, ..node.transfer(1, 1, 0, nonce) });
    rivals.into_iter().for_each(|it| node.admit(it).unwrap());
    assert_eq!(nonces_in_a_crowd(&mut node), [0, 2]);
}

#[test]
fn b2033_a_cancellation_passes_a_backlog_that_pays_more_and_that_no_lane_takes() {
    let mut node = Node::new(200, RICH_BALANCE);
    submit_all(&mut node, 1, 0..2, 1);
    node.drain();
    node.pool.on_packed(node.now, &[], true);
    (2..200).for_each(|wallet| submit_all(&mut node, wallet, 0..1, 100));
    assert!(node.pool.release(node.now).len() < 100);
    let rivals = [0, 1].map(|nonce| Transfer { fee: 2, ..node.transfer(1, 1, 0, nonce) });
    rivals.into_iter().for_each(|it| node.admit(it).unwrap());
    assert_eq!(transfers(node.pool.release(node.now)), rivals);

    // Raising the fee of one that is still here is no way past the others.
    node.submit(1, 2).unwrap();
    node.admit(Transfer { fee: 2, ..node.transfer(1, 1, 0, 2) }).unwrap();
    assert!(node.pool.release(node.now).is_empty());
}

#[test]
fn a_transfer_goes_again_once_the_rival_that_outbid_it_turns_out_to_be_an_overdraft() {
    let mut node = Node::new(2, 100);
    node.submit(1, 1).unwrap();
    node.admit(Transfer { fee: 10, ..node.transfer(1, 0, 90, 1) }).unwrap();
    node.drain();
    (0..=LIFETIME).for_each(|_| _ = pass_over(&mut node));
    node.submit(1, 0).unwrap();
    assert_eq!(transfers(pack(&mut node, false))[..2], [0, 1].map(|nonce| node.transfer(1, 0, 1, nonce)));
}

/// Two minutes at 3,000 a second pile up on 16 nodes, a tenth of it from one wallet.
#[test]
fn a_backlog_drains_in_nearly_full_blocks() {
    const WALLETS: u32 = 20_000;
    let mut nodes: Vec<_> = (0..16).map(|_| Node::new(WALLETS, RICH_BALANCE)).collect();
    let (mut nonces, mut seed) = (vec![0; WALLETS as usize], 1u64);
    let mut draw = |below: u32| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) as u32 % below
    };
    for _ in 0..360_000 {
        let wallet = if draw(10) == 0 { 1 } else { draw(WALLETS) };
        nodes[draw(16) as usize].submit(wallet, nonces[wallet as usize]).unwrap();
        nonces[wallet as usize] += 1;
    }
    let (mut lanes, mut spread, mut blocks) = (Vec::new(), 0, 0);
    while nodes.iter().any(|node| !node.pool.is_empty()) && blocks < 40 {
        let released =
            Vec::from_iter(nodes.iter_mut().flat_map(|node| pack(node, false)).map(|it| it.signed));
        spread += released.len();
        lanes.extend(released);
        let mut draft = nodes[0].draft();
        draft.take(&[&nodes[0].batch(&lanes)], &mut Vec::new(), MAX_BODY_BYTES);
        let block = draft.finish();
        lanes.retain(|it| block.transfers.position(&it.transfer.id()).is_none());
        assert!(nodes.iter_mut().all(|node| node.settle(&block).is_empty()));
        blocks += 1;
    }
    assert!(blocks <= 16 && spread == 360_000, "{blocks} blocks, and {spread} spread");
}
