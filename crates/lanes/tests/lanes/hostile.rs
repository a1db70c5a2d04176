//! Nodes, relays and packers that lie.

use tessel_lanes::{BatchId, Bounds, Hello, Label, Message, Shard, Welcome};
use tessel_protocol::{
    Choice, Height, Rules, Serial, SignedTransfer, Signers, Slot, Transfer, ValidatorId, Wallet,
};

use crate::net::Net;

const LIAR: ValidatorId = ValidatorId(3);
const VICTIM: ValidatorId = ValidatorId(0);

fn forged(mut signed: SignedTransfer) -> SignedTransfer {
    signed.transfer.amount += 1;
    signed
}

/// Four validators, of which one has told another of a lane whose key the test holds.
fn with_a_lying_packer() -> Net {
    let mut net = Net::new(4);
    let (key, group) = (Wallet::dev(9).address(), Signers::none(0));
    let welcome = Welcome { hello: None, run: 7, key, group, backlog_ms: None, lag_ms: 0 };
    net.post(LIAR, VICTIM, Message::Welcome(welcome.into()));
    net
}

fn shards(net: &Net, number: u32, transfers: &[SignedTransfer]) -> Vec<Shard> {
    shards_of_run(net, 7, number, transfers)
}

fn shards_of_run(net: &Net, run: u32, number: u32, transfers: &[SignedTransfer]) -> Vec<Shard> {
    shards_of_row(net, run, number, &net.rows(transfers, 14_000)[0])
}

fn shards_of_row(net: &Net, run: u32, number: u32, row: &[u8]) -> Vec<Shard> {
    let (id, shards) = (BatchId { packer: LIAR, run, number }, row.len().div_ceil(1_024) as u8 + 1);
    Label { id, height: Height(0), bytes: row.len() as u16, shards, mtu: Default::default() }.cut(
        row,
        &net.chain,
        &Wallet::dev(9),
    )
}

fn spread(net: &mut Net, number: u32, transfers: &[SignedTransfer]) {
    shards(net, number, transfers).into_iter().for_each(|it| net.post(LIAR, VICTIM, Message::Shard(it)));
}

#[test]
fn a_parcel_with_a_false_signature_harms_no_other_nodes_parcel() {
    let mut net = Net::new(4);
    let transfers = net.transfers(0..3);
    net.offer(LIAR, &[transfers[1], forged(transfers[2])]);
    net.offer(ValidatorId(2), &transfers[..1]);
    net.run(400, |_| true);
    net.expect_all_to_hold(&transfers[..1]);
}

#[test]
fn shards_that_relays_alter_spoil_no_batch() {
    let mut net = Net::new(30);
    let (packer, transfers, mut altered) = (net.packer(), net.transfers(0..300), 0);
    net.offer(packer, &transfers);
    net.run(2_000, |letter| {
        if let Message::Shard(shard) | Message::Repair(shard) = &mut letter.message
            && letter.from != packer
            && letter.from.0 % 3 == 0
        {
            altered += 1;
            match altered % 4 {
                0 => shard.piece = shard.piece.iter().map(|byte| !byte).collect(),
                1 => shard.label.height = Height(1),
                2 => shard.signature.0[0] ^= 1,
                _ => shard.index ^= 1,
            }
        }
        true
    });
    net.expect_all_to_hold(&transfers);
    assert!(altered > 100);
}

/// The packer's signatures are checked together here, since the shards come in one step.
#[test]
fn a_forged_shard_does_not_pass_among_true_ones() {
    let mut net = with_a_lying_packer();
    net.run(10, |_| true);
    let transfers = net.transfers(0..3);
    spread(&mut net, 0, &transfers[..1]);
    let mut forgery = shards(&net, 1, &transfers[1..2]).remove(0);
    forgery.signature = shards(&net, 1, &transfers[2..])[0].signature;
    net.post(ValidatorId(2), VICTIM, Message::Shard(forgery));
    spread(&mut net, 1, &transfers[2..]);
    net.run(200, |_| true);
    assert_eq!(net.holdings(VICTIM), [transfers[0], transfers[2]]);
}

#[test]
fn a_batch_with_a_false_signature_is_not_held_and_closes_its_lane() {
    let mut net = with_a_lying_packer();
    let transfers = net.transfers(0..4);
    for (number, batch) in
        (0..).zip([&transfers[..1], &[transfers[1], forged(transfers[2])], &transfers[3..]])
    {
        spread(&mut net, number, batch);
        net.run(200, |_| true);
    }
    assert_eq!(net.holdings(VICTIM), transfers[..1]);

    net.run(2_000, |_| true);
    let (key, group) = (Wallet::dev(9).address(), Signers::none(0));
    let anew = Welcome { hello: None, run: 8, key, group, backlog_ms: None, lag_ms: 0 };
    net.post(LIAR, VICTIM, Message::Welcome(anew.into()));
    for shard in shards_of_run(&net, 8, 0, &transfers[3..]) {
        net.post(LIAR, VICTIM, Message::Shard(shard));
    }
    net.run(200, |_| true);
    assert_eq!(net.holdings(VICTIM), transfers[..1], "a new key does not open it again");
}

/// More than a node's allowance can have come back to, once its junk has used that up.
const MANY: u64 = 1_000;
const ALLOWED: usize = 300;

/// Has the packer's lane fill with junk until it is strict. Meanwhile wallet 0 pays its first 400 transfers through it.
fn make_strict(net: &mut Net) {
    net.offer(LIAR, &net.transfers_of(2, 1, 10..10_010));
    for next in (0..400).step_by(20) {
        let honest = net.transfers(next..next + 20);
        net.offer(ValidatorId(2), &honest);
        net.run(200, |_| true);
        net.finalize(&honest);
    }
    assert_eq!(net.holdings(VICTIM).len(), 10_400);
}

/// Those of these that the packer takes from the liar.
fn taken(net: &mut Net, transfers: &[SignedTransfer], is_again: bool) -> Vec<SignedTransfer> {
    let before = net.held[VICTIM.index()].len();
    net.offer_as(LIAR, transfers, is_again);
    net.run(600, |_| true);
    let entries = net.held[VICTIM.index()][before..].iter().flat_map(|held| held.batch.entries());
    entries.map(|entry| *entry.signed()).collect()
}

/// Has the liar send junk, which uses its allowance up, and then these. Returns how many of these are taken.
fn taken_after_junk(net: &mut Net, transfers: &[SignedTransfer]) -> usize {
    let taken = taken(net, &[&net.transfers_of(2, 1, 20_000..20_000 + MANY), transfers].concat(), false);
    let count = transfers.iter().filter(|it| taken.contains(it)).count();
    assert!(taken.len() - count < ALLOWED, "{}", taken.len());
    count
}

#[test]
fn a_strict_lane_takes_each_wallets_next_transfer_and_three_for_each_that_it_has_paid() {
    let mut net = Net::new(4);
    make_strict(&mut net);
    let [busy, new] = [net.transfers(400..2_000), net.transfers_of(3, 1, 0..10)];
    // The lane was strict for the last four blocks, whose transfers drew on the same credit.
    assert_eq!(taken_after_junk(&mut net, &[busy, new].concat()), (2 + 3 * 400 - 4 * 20) + 1);
}

#[test]
fn a_wallet_whose_transfers_were_left_over_has_room_for_the_one_that_they_wait_for() {
    let mut net = Net::new(4);
    make_strict(&mut net);
    let first = net.transfers_of(2, 1, 0..1);
    assert_eq!(taken_after_junk(&mut net, &first), 1);
}

#[test]
fn b1496_a_strangers_signing_of_a_transfer_takes_nothing_of_its_wallets_credit() {
    let mut net = Net::new(4);
    make_strict(&mut net);
    let honest = net.transfers(400..1_400);
    let false_ones = Vec::from_iter(honest.iter().map(|it| Wallet::dev(9).sign_for(it.transfer)));
    assert_eq!(taken_after_junk(&mut net, &[false_ones, honest.clone()].concat()), honest.len());
    assert!(net.holdings(VICTIM).contains(&honest[999]));
}

#[test]
fn b1498_a_node_has_few_copies_of_another_lanes_transfers_spread_again() {
    let mut net = Net::new(16);
    let honest = net.transfers(0..MANY);
    net.post_parcels(ValidatorId(2), ValidatorId(1), &honest, false);
    net.run(600, |_| true);
    assert_eq!(net.holdings(VICTIM), honest);
    let copies = taken(&mut net, &honest, true).len();
    assert!((1..450).contains(&copies), "{copies}");
}

/// Each order would empty the account, so at most one of them is paid. The account has paid one transfer.
#[test]
fn b1499_orders_pass_a_strict_lane_only_within_their_wallets_credit() {
    let (mut net, wallet) = (Net::under(Rules::V9, 4), Wallet::dev(3));
    let choice = Choice { takes_orders: true, ..Choice::default() };
    let change = choice.transfer(net.chain.id(), wallet.address(), 0, 100, Slot(100)).unwrap();
    net.finalize(&[wallet.sign(change)]);
    make_strict(&mut net);
    let order = |it: &SignedTransfer| {
        let nonce = Serial::Order(it.transfer.nonce).nonce().unwrap();
        wallet.sign(Transfer { nonce, amount: 7_000, ..it.transfer })
    };
    let orders = Vec::from_iter(net.transfers_of(3, 100, 1..101).iter().map(order));
    assert_eq!(taken_after_junk(&mut net, &orders), 2 + 3);
}

/// A voter does not complain of a batch that awaits its own checks (C4).
#[test]
fn b1495_a_batch_that_names_an_account_which_nobody_has_does_not_count_as_awaiting_checks() {
    let mut net = with_a_lying_packer();
    let transfers = net.transfers(0..2);
    let mut row = net.rows(&transfers[..1], 14_000).remove(0);
    // The sender's number follows the flags.
    row[1] = 100;
    shards_of_row(&net, 7, 0, &row).into_iter().for_each(|it| net.post(LIAR, VICTIM, Message::Shard(it)));
    spread(&mut net, 1, &transfers[1..]);
    net.run(300, |_| true);
    assert_eq!((net.holdings(VICTIM), net.unchecked), (transfers[1..].to_vec(), [].into()));
}

#[test]
fn of_two_versions_of_a_batch_only_the_first_is_held() {
    let mut net = with_a_lying_packer();
    let transfers = net.transfers(0..100);
    let [one, other] = [&transfers[..50], &transfers[50..]].map(|half| shards(&net, 0, half));
    for shard in one.into_iter().zip(other).flat_map(<[_; 2]>::from) {
        net.post(LIAR, VICTIM, Message::Shard(shard));
    }
    net.run(200, |_| true);
    assert_eq!(net.holdings(VICTIM), transfers[..50]);
}

#[test]
fn a_packer_that_floods_has_only_three_windows_kept() {
    let mut net = with_a_lying_packer();
    let (window, transfers) = (Bounds::of(&net.chain).lane_window, net.transfers(0..180));
    for number in 0..(5 * window / 13_000) as u32 {
        spread(&mut net, number, &transfers);
        net.run(10, |_| true);
    }
    let kept: usize = net.held[VICTIM.index()].iter().map(|held| held.bytes).sum();
    assert!((2 * window..3 * window + 14_000).contains(&kept), "{kept} bytes of a window of {window}");
}

/// A slot takes 4 s, and an honest validator greets a packer at most 8 times in that.
#[test]
fn greetings_without_end_get_few_answers_and_cost_others_none() {
    let mut net = Net::new(4);
    let hello = Message::Hello(Hello {
        token: 7,
        round_trips: Vec::new(),
        lag_ms: 0,
        loss: 0,
        mtu: Default::default(),
    });
    let mut answers = [0; 4];
    for _ in 0..8 {
        (0..500).for_each(|_| net.post(LIAR, VICTIM, hello.clone()));
        net.post(ValidatorId(2), VICTIM, hello.clone());
        net.run(500, |letter| {
            let is_answer = matches!(&letter.message, Message::Welcome(it) if it.hello == Some(7));
            answers[letter.to.index()] += usize::from(is_answer);
            true
        });
    }
    assert!(answers[LIAR.index()] <= 32 && answers[2] == 8, "{answers:?}");
}

#[test]
fn b1822_junk_that_blocks_have_passed_over_does_not_pass_a_strict_lane_again() {
    let mut net = Net::new(4);
    make_strict(&mut net);
    let junk = net.transfers_of(2, 1, 30_000..35_000);
    let other = net.chain.validators().find(|&it| it != net.packer()).unwrap();
    net.post_parcels(LIAR, other, &junk, false);
    net.run(1_000, |_| true);
    (0..5).for_each(|_| net.finalize(&[]));
    let again = taken(&mut net, &junk, true).len();
    assert!(again < 450, "{again} is more than a node's whole allowance");
}

#[test]
fn b1823_copies_that_wait_together_are_spread_once() {
    let mut net = Net::new(4);
    let transfers = net.transfers(0..8);
    let copies = Vec::from_iter(transfers.iter().flat_map(|&it| vec![it; 170]));
    assert_eq!(taken(&mut net, &copies, false), transfers);
}

#[test]
fn b1825_forged_transfers_that_are_withdrawn_take_nothing_of_a_wallets_credit() {
    let mut net = Net::new(4);
    make_strict(&mut net);
    let (honest, forger, packer) = (net.transfers(400..1_400), ValidatorId(1), net.packer());
    // The packer has just sealed, so the next parcels wait for its tick.
    net.offer(forger, &net.transfers_of(3, 1, 0..1));
    for (serial, row) in (0..).zip(net.rows(&vec![forged(honest[0]); 1_300], 1_000)) {
        for entries in [row, Vec::new()] {
            let parcel =
                tessel_lanes::Parcel { serial, bid: Some(1), is_again: false, entries: entries.into() };
            net.post(forger, packer, Message::Parcel(parcel));
        }
    }
    net.run(600, |_| true);
    let taken = taken_after_junk(&mut net, &honest);
    assert!(taken > 900, "{taken}");
}
