//! A node whose leaders pay less than its clients send.

use tessel_ledger::Refusal;
use tessel_protocol::{Slot, Transfer};

use crate::fixture::{Node, RICH_BALANCE};

/// What slow leaders put in a block. No slot of those is crowded.
const SHORT_BYTES: usize = 14_000;
const WALLETS: u32 = 8_000;

/// The wallets that have not sent anything yet.
type Fresh = std::ops::Range<u32>;

fn node() -> (Node, Fresh) {
    (Node::new(WALLETS, RICH_BALANCE), 1..WALLETS)
}

fn offer(node: &mut Node, wallet: u32, nonce: u64, fee: u64) -> Result<(), Refusal> {
    node.admit(Transfer { fee, ..node.transfer(wallet, 0, 1, nonce) })
}

/// So many wallets each offer one transfer. Returns how many were taken.
fn crowd(node: &mut Node, fresh: &mut Fresh, count: usize, fee: u64) -> usize {
    let verdicts = Vec::from_iter(fresh.take(count).map(|wallet| offer(node, wallet, 0, fee)));
    assert!(verdicts.iter().all(|verdict| matches!(verdict, Ok(()) | Err(Refusal::Busy))));
    verdicts.iter().flatten().count()
}

/// The next slot has one block of at most this size. Returns how many it paid.
fn pay(node: &mut Node, most_bytes: usize) -> usize {
    let block = node.build(most_bytes);
    assert_eq!(node.settle(&block), [], "an accepted transfer was dropped");
    node.now = node.chain.start_of(node.slot + 1);
    block.transfers.len()
}

/// Twelve slots in which about twice as many are offered as paid, until the node takes no more.
fn overloaded(fee: u64) -> (Node, Fresh) {
    let (mut node, mut fresh) = node();
    for _ in 0..12 {
        pay(&mut node, SHORT_BYTES);
        crowd(&mut node, &mut fresh, 400, fee);
    }
    (node, fresh)
}

#[test]
fn b520_a_node_holds_only_what_is_paid_in_a_few_slots_and_takes_everything_again_afterwards() {
    let (mut node, mut fresh) = overloaded(1);
    assert!(!node.pool.is_crowded());
    let paid = pay(&mut node, SHORT_BYTES);
    assert_eq!(crowd(&mut node, &mut fresh, 400, 1), paid, "it takes as many as were paid");
    assert_eq!([0; 4].map(|_| pay(&mut node, SHORT_BYTES)), [paid, paid, paid, 0]);
    (0..3).for_each(|_| _ = pay(&mut node, SHORT_BYTES));
    assert_eq!((crowd(&mut node, &mut fresh, 2_000, 1), node.pool.fee_now()), (2_000, 1));
}

#[test]
fn b813_fee_now_gets_in_at_a_node_that_refuses_the_going_fee() {
    let (mut node, mut fresh) = overloaded(7);
    assert_eq!(node.pool.fee_now(), 8);
    assert_eq!([1, 7, 8].map(|fee| crowd(&mut node, &mut fresh, 1, fee)), [0, 0, 1]);
    assert_eq!(node.build(SHORT_BYTES).transfers.list()[0].fee, 8);
}

#[test]
fn a_node_that_refuses_still_takes_repeats_replacements_and_what_an_accepted_transfer_waits_for() {
    let (mut node, mut fresh) = node();
    let (gapped, last) = (fresh.next().unwrap(), WALLETS - 1);
    offer(&mut node, gapped, 2, 5).unwrap();
    for _ in 0..12 {
        pay(&mut node, SHORT_BYTES);
        crowd(&mut node, &mut fresh, 400, 5);
    }
    assert_eq!(offer(&mut node, last, 0, 5), Err(Refusal::Busy));
    assert_eq!(
        [(2, 5), (2, 4), (1, 5), (0, 5)].map(|(nonce, fee)| offer(&mut node, gapped, nonce, fee)),
        [Ok(()); 4]
    );
    assert_eq!(offer(&mut node, gapped, 3, 5), Err(Refusal::Busy));
    pay(&mut node, SHORT_BYTES);
    assert_eq!([1, 0].map(|nonce| offer(&mut node, last, nonce, 5)), [Err(Refusal::Busy), Ok(())]);
}

#[test]
fn neither_a_stall_nor_empty_blocks_refuse_anybody() {
    let (mut node, mut fresh) = node();
    for slot in 0..10 {
        assert_eq!(crowd(&mut node, &mut fresh, 500, 1), 500);
        if slot < 5 {
            node.now = node.chain.start_of(Slot(slot + 1));
        } else {
            pay(&mut node, 0);
        }
    }
}

/// On slow links any transfer misses some blocks. An earlier rule then had everyone outbid a stranger.
#[test]
fn a_few_dear_transfers_that_are_left_out_do_not_raise_fee_now() {
    let ((mut node, mut fresh), (mut leader, _)) = (node(), node());
    crowd(&mut node, &mut fresh, 20, 109);
    for _ in 0..8 {
        crowd(&mut leader, &mut fresh, 1, 109);
        node.settle(&leader.step().0);
        assert_eq!(node.pool.fee_now(), 1);
    }
}

/// The node cannot reach the leaders, who pay others.
#[test]
fn one_dear_transfer_in_a_backlog_does_not_set_the_price() {
    let ((mut node, mut fresh), (mut leader, _)) = (node(), node());
    crowd(&mut node, &mut fresh, 1, 109);
    crowd(&mut node, &mut fresh, 500, 1);
    for _ in 0..4 {
        crowd(&mut leader, &mut fresh, 1, 1);
        node.settle(&leader.step().0);
    }
    assert_eq!(node.pool.fee_now(), 2);
}

/// They are old, but only now can they run, and one cheap rival could void them all.
#[test]
fn high_fees_that_were_parked_behind_a_gap_refuse_nobody_when_it_closes() {
    let (mut node, mut fresh) = node();
    let parked = fresh.next().unwrap();
    (1..2_000).for_each(|nonce| offer(&mut node, parked, nonce, 1_000).unwrap());
    for slot in 0..7 {
        assert_eq!(crowd(&mut node, &mut fresh, 10, 1), 10);
        let block = node.build(SHORT_BYTES);
        if slot == 6 {
            offer(&mut node, parked, 0, 1_000).unwrap();
        }
        node.settle(&block);
        node.now = node.chain.start_of(node.slot + 1);
        assert_eq!(node.pool.fee_now(), 1);
    }
}

/// A chain whose blocks hold about 950 transfers, and a payroll of wallet 1 for twenty of them.
const SMALL_BYTES: usize = 66_000;
const PAYROLL: u64 = 19_000;

fn with_payroll() -> (Node, Fresh) {
    let mut node = Node::small(20_000, SMALL_BYTES as u32);
    (0..PAYROLL).for_each(|nonce| offer(&mut node, 1, nonce, 1).unwrap());
    (node, 2..20_000)
}

fn nonce_of(node: &Node, wallet: u32) -> u64 {
    node.state.get(wallet).unwrap().nonce
}

#[test]
fn b1060_other_payers_are_taken_and_paid_at_once_all_through_a_payroll_of_many_slots() {
    let (mut node, mut fresh) = with_payroll();
    while nonce_of(&node, 1) < PAYROLL {
        assert_eq!(crowd(&mut node, &mut fresh, 100, 1), 100, "in {:?}", node.slot);
        pay(&mut node, SMALL_BYTES);
        assert_eq!(nonce_of(&node, fresh.start - 1), 1, "in {:?}", node.slot);
    }
}

#[test]
fn a_payroll_of_many_slots_keeps_a_quarter_of_the_blocks_however_many_others_come() {
    let (mut node, mut fresh) = with_payroll();
    let mut paid = 0;
    for _ in 0..16 {
        crowd(&mut node, &mut fresh, 1_000, 1);
        paid += pay(&mut node, SMALL_BYTES);
    }
    let share = nonce_of(&node, 1) as usize * 100 / paid;
    assert!((18..32).contains(&share), "{share}%");
}

/// One wallet sends twice what the blocks hold.
#[test]
fn a_wallet_is_refused_behind_a_few_slots_of_its_own_transfers_and_nobody_else_is() {
    let (mut node, mut fresh, mut next) = (Node::small(100, SMALL_BYTES as u32), 2..100, 0);
    let mut paid = 0;
    for _ in 0..20 {
        next +=
            (next..next + 1_900).take_while(|&nonce| offer(&mut node, 1, nonce, 1).is_ok()).count() as u64;
        assert_eq!(crowd(&mut node, &mut fresh, 1, 1), 1);
        paid = pay(&mut node, SMALL_BYTES);
    }
    assert!(node.pool.len() < 3 * paid, "{} wait, and a block pays {paid}", node.pool.len());
    next += (next..).take_while(|&nonce| offer(&mut node, 1, nonce, 1).is_ok()).count() as u64;
    let fee_now = node.pool.fee_now();
    assert_eq!(
        [(next, 1), (next - 1, 2), (next, fee_now)].map(|(nonce, fee)| offer(&mut node, 1, nonce, fee)),
        [Err(Refusal::Busy), Ok(()), Ok(())]
    );
}

#[test]
fn three_payrolls_of_many_slots_still_leave_room_for_others() {
    let mut node = Node::small(2_000, SMALL_BYTES as u32);
    let mut fresh = 4..2_000;
    (1..=3).for_each(|wallet| (0..5_000).for_each(|nonce| offer(&mut node, wallet, nonce, 1).unwrap()));
    for _ in 0..16 {
        assert_eq!(crowd(&mut node, &mut fresh, 50, 1), 50, "in {:?}", node.slot);
        pay(&mut node, SMALL_BYTES);
        assert_eq!(nonce_of(&node, fresh.start - 1), 1, "in {:?}", node.slot);
    }
}

/// Slow leaders cut their blocks at a few transfers, all of which pay 7.
#[test]
fn known_b813_fee_now_stays_at_the_least_at_a_node_that_holds_nothing_which_short_blocks_leave_out() {
    let (mut node, mut idle) = (Node::new(201, RICH_BALANCE), Node::new(201, RICH_BALANCE));
    node.submit(0, 0).unwrap();
    (1..=200).for_each(|wallet| offer(&mut node, wallet, 0, 7).unwrap());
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
    (1..=200).for_each(|wallet| offer(&mut slow, wallet, 0, 7).unwrap());
    for _ in 0..5 {
        let short = slow.build(2_000);
        short.transfers.list().iter().for_each(|&it| quick.admit(it).unwrap());
        assert_eq!(quick.step().0.transfers.list(), short.transfers.list());
        slow.settle(&short);
    }
    let gets_in = |mut leader: Node, most_bytes| {
        _ = leader.submit(0, 0);
        leader.build(most_bytes).transfers.list().iter().any(|it| it.fee == 1)
    };
    assert_eq!([gets_in(slow, 2_000), gets_in(quick, 2_000_000)], [false, true]);
}

#[test]
fn b2066_a_node_with_no_way_to_a_block_takes_only_what_it_owes_and_still_knows_what_is_paid() {
    let (mut node, _) = node();
    offer(&mut node, 1, 0, 1).unwrap();
    node.step();
    offer(&mut node, 1, 2, 1).unwrap();
    node.pool.set_open(false);
    let answers = [(2, 0, 99), (1, 3, 1), (1, 0, 1), (1, 1, 1), (1, 2, 1), (1, 2, 2)]
        .map(|(wallet, nonce, fee)| offer(&mut node, wallet, nonce, fee));
    assert_eq!(
        answers,
        [Err(Refusal::Busy), Err(Refusal::Busy), Err(Refusal::NonceUsed), Ok(()), Ok(()), Ok(())]
    );
}
