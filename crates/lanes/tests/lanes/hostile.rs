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

#[test]
fn a_node_whose_transfers_are_left_over_gets_no_more_room_and_others_keep_theirs() {
    let mut net = Net::new(4);
    let (junk, mut next) = (net.transfers_of(2, 1, 10..8_010), 0);
    let count = |net: &Net, wallet| {
        let from = Wallet::dev(wallet).address();
        net.holdings(VICTIM).iter().filter(|it| it.transfer.from == from).count()
    };
    let mut block = |net: &mut Net| {
        let honest = net.transfers(next..next + 20);
        net.offer(ValidatorId(2), &honest);
        net.run(200, |_| true);
        net.finalize(&honest);
        next += 20;
    };
    net.offer(LIAR, &junk);
    (0..20).for_each(|_| block(&mut net));
    net.offer(LIAR, &net.transfers_of(2, 1, 9_000..9_100));
    (0..2).for_each(|_| block(&mut net));
    assert_eq!((count(&net, 2), count(&net, 0)), (junk.len(), 440));

    net.offer(LIAR, &net.transfers_of(2, 1, 0..5));
    block(&mut net);
    assert_eq!(count(&net, 2), junk.len() + 5, "those that are next in line always have room");
}

/// Has the packer's lane fill with one node's junk until it is strict. Meanwhile `meddle` is shown each block's transfers,
/// which another node has had packed. Returns the next nonce of those.
fn make_strict(
    net: &mut Net,
    junk_from: ValidatorId,
    mut meddle: impl FnMut(&mut Net, &[SignedTransfer]),
) -> u64 {
    net.offer(junk_from, &net.transfers_of(2, 1, 10..8_010));
    for next in (0..400).step_by(20) {
        let honest = net.transfers(next..next + 20);
        net.offer(ValidatorId(2), &honest);
        net.run(100, |_| true);
        meddle(net, &honest);
        net.run(100, |_| true);
        net.finalize(&honest);
    }
    400
}

/// How many of these the packer takes from that node.
fn room_for(net: &mut Net, from: ValidatorId, transfers: &[SignedTransfer]) -> usize {
    let before = net.holdings(VICTIM).len();
    net.offer(from, transfers);
    net.run(100, |_| true);
    net.holdings(VICTIM).len() - before
}

#[test]
fn b1496_a_strangers_signing_of_a_packed_transfer_takes_no_room_from_its_node() {
    let mut net = Net::new(4);
    let next = make_strict(&mut net, ValidatorId(1), |net, honest| {
        net.offer(LIAR, &Vec::from_iter(honest.iter().map(|it| Wallet::dev(9).sign_for(it.transfer))));
    });
    let [ahead, junk] = [net.transfers(next + 1..next + 11), net.transfers_of(3, 1, 10..20)];
    assert_eq!([room_for(&mut net, ValidatorId(2), &ahead), room_for(&mut net, LIAR, &junk)], [10, 0]);
}

/// The liar only repeats what another lane has, and should have no room by the end.
#[test]
fn known_b1498_copies_of_another_lanes_transfers_are_spread_again_and_earn_room() {
    let mut net = Net::new(4);
    net.offer(ValidatorId(1), &net.transfers_of(2, 1, 10..8_010));
    for next in (0..400).step_by(20) {
        let honest = net.transfers(next..next + 20);
        net.carry(ValidatorId(2), &honest);
        net.run(100, |_| true);
        net.offer_as(LIAR, &honest, true);
        net.run(100, |_| true);
        net.finalize(&honest);
    }
    assert_eq!(net.holdings(VICTIM).len(), 8_000 + 2 * 400);
    let junk = net.transfers_of(3, 1, 10..110);
    assert_eq!([ValidatorId(1), LIAR].map(|from| room_for(&mut net, from, &junk)), [0, 100]);
}

/// Each order would empty the account, so at most one of them is paid.
#[test]
fn known_b1499_a_node_with_no_room_has_any_number_of_orders_packed() {
    let (mut net, wallet) = (Net::under(Rules::V9, 4), Wallet::dev(3));
    let choice = Choice { takes_orders: true, ..Choice::default() };
    let change = choice.transfer(net.chain.id(), wallet.address(), 0, 100, Slot(100)).unwrap();
    net.finalize(&[wallet.sign(change)]);
    make_strict(&mut net, LIAR, |_, _| {});
    let plain = net.transfers_of(3, 100, 1..101);
    assert_eq!(room_for(&mut net, LIAR, &plain), 0);

    let order = |it: &SignedTransfer| {
        let nonce = Serial::Order(it.transfer.nonce).nonce().unwrap();
        wallet.sign(Transfer { nonce, amount: 700, ..it.transfer })
    };
    let orders = Vec::from_iter(plain.iter().map(order));
    assert_eq!(orders.chunks(1).map(|one| room_for(&mut net, LIAR, one)).sum::<usize>(), 100);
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
