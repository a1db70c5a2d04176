//! A newcomer to a chain whose accounts have paid orders.

use tessel_ledger::Draft;
use tessel_protocol::*;
use tessel_replica::{Message, Piece, Request, Source};

use crate::follower::{Follower, PRUNING};
use crate::history::History;
use crate::{MINUTE_MS, small};

/// Each block has 20 orders that are far apart, and every tenth changes the settings first.
fn history(length: u32) -> History {
    let (payer, parameters) = (Address([1; 32]), Parameters { rules: Rules::V9, ..fixture::PARAMETERS });
    let mut history = History::founded_under(
        parameters,
        small(),
        vec![Account { address: payer, balance: 1 << 40, nonce: 0 }],
    );
    let (chain, choice) = (history.chain.clone(), Choice { takes_orders: true, ..Choice::default() });
    for slot in 1..=length {
        let change = choice.transfer(chain.id(), payer, (slot / 10).into(), 31, Slot(slot)).unwrap();
        let number = |it: u32| Serial::Order(u64::from(20 * slot + it) << 12).nonce().unwrap();
        let orders = (0..20).map(|it| Transfer { nonce: number(it), ..change });
        history.add_with(slot, true, |draft: &mut Draft| {
            let mut body = Vec::new();
            for transfer in (slot % 10 == 1).then_some(change).into_iter().chain(orders) {
                let signed = SignedTransfer::new(transfer, WalletSignature([0; 64])).verify(&chain).unwrap();
                assert!(draft.add(&signed, &mut body, usize::MAX));
            }
            body.into()
        });
    }
    history
}

#[test]
fn a_newcomer_knows_every_order_that_pruned_blocks_paid() {
    [false, true].into_iter().for_each(knows_every_order);
}

/// An upstream of release 0.4.0 gives no bundles.
fn knows_every_order(is_upstream_old: bool) {
    let history = history(43);
    let (upstream, mut follower, mut runs) = (history.pruned_store(), Follower::new(&history, 1, PRUNING), 0);
    follower.run(MINUTE_MS, |_, request| {
        runs += usize::from(matches!(request, Request::Pieces { source: Source::Runs { .. }, .. }));
        history.answer(&upstream, request).filter(|it| !(is_upstream_old && has_bundles(it)))
    });
    assert_eq!(follower.height(), 43);
    assert!(if is_upstream_old { runs > 1 } else { runs == 0 }, "it asked for runs {runs} times");
    assert!(!follower.holes().is_empty(), "it took no snapshot");
    let state = follower.store.load_state(&history.chain, || Ok(history.genesis.clone())).unwrap();
    let record = state.records().get(0).unwrap();
    assert!(record.used.contains(20 << 12) && record.settings().orders == 43 * 20);
}

/// In the first blocks each wallet takes orders, and pays so many with numbers that are far apart.
fn of_payers(orders: impl Iterator<Item = u64> + Clone) -> History {
    let address = |number: usize| Address(Hash::of("payer", &(number as u64)).0);
    let account = |(number, _)| Account { address: address(number), balance: 1 << 30, nonce: 0 };
    let parameters = Parameters { rules: Rules::V9, ..fixture::PARAMETERS };
    let mut history =
        History::founded_under(parameters, small(), orders.clone().enumerate().map(account).collect());
    let (chain, choice) = (history.chain.clone(), Choice { takes_orders: true, ..Choice::default() });
    let mut transfers = orders.enumerate().flat_map(|(wallet, count)| {
        let change = choice.transfer(chain.id(), address(wallet), 0, 31, Slot(99)).unwrap();
        let number = |it: u64| Serial::Order(it.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1).nonce().unwrap();
        [change].into_iter().chain((0..count).map(move |it| Transfer { nonce: number(it), ..change }))
    });
    for slot in 1..=43 {
        history.add_with(slot, true, |draft: &mut Draft| {
            let mut body = Vec::new();
            for transfer in transfers.by_ref().take(4_000) {
                let signed = Verified::from_own_disk(SignedTransfer::new(transfer, WalletSignature([0; 64])));
                assert!(draft.add(&signed, &mut body, usize::MAX));
            }
            body.into()
        });
    }
    history
}

/// How long a newcomer takes, 100 ms from its upstreams. `answer` is given each one's true answer.
fn join_ms(
    history: &History,
    upstreams: u16,
    mut answer: impl FnMut(u16, Message) -> Option<Message>,
) -> u64 {
    let (upstream, mut follower) = (history.pruned_store(), Follower::new(history, upstreams, PRUNING));
    (follower.round_trips_ms, follower.most_calls) = (vec![100; upstreams.into()], 16);
    let began = follower.now;
    while follower.height() < 43 && follower.now < began + MINUTE_MS {
        follower.run(100, |peer, request| answer(peer, history.answer(&upstream, request)?));
    }
    assert!(follower.height() < 43 || !follower.holes().is_empty(), "it took no snapshot");
    follower.now.since(began)
}

fn has_bundles(answer: &Message) -> bool {
    matches!(answer, Message::Pieces(pieces) if matches!(pieces[..], [Piece::Bundle { .. }, ..]))
}

/// At one call for each account, or for each 256 numbers, these took over a minute, and several seconds.
#[test]
fn b2060_a_newcomer_takes_a_few_round_trips_for_many_payers_and_for_many_numbers() {
    let many = of_payers((0..20_000).map(|wallet| [1, 2, 0, 1, 3][wallet % 5]));
    let few = of_payers([70_000, 1, 500, 30, 50_000, 399, 400].into_iter());
    for history in [many, few] {
        let ms = join_ms(&history, 1, |_, answer| Some(answer));
        assert!(ms <= 2_500, "it took {ms} ms");
    }
}

fn mixed() -> History {
    of_payers((0..600).map(|wallet| if wallet % 200 == 7 { 1_500 } else { wallet % 20 }))
}

#[test]
fn b2060_no_upstream_spoils_or_stalls_the_numbers_of_orders_even_beside_one_of_release_0_4() {
    let history = mixed();
    let lies: [fn(&mut Vec<u8>); 4] = [
        |spelled| *spelled.last_mut().unwrap() ^= 1,
        |spelled| spelled.truncate(spelled.len() / 2),
        Vec::clear,
        // Just the first account, if that has one number. It is true, and of next to no use.
        |spelled| spelled.truncate(5),
    ];
    for (lie, is_other_old) in lies.into_iter().flat_map(|lie| [(lie, false), (lie, true)]) {
        let ms = join_ms(&history, 2, |peer, mut answer| {
            if let (0, Message::Pieces(pieces)) = (peer, &mut answer) {
                for piece in pieces {
                    if let Piece::Bundle { bundle, .. } = piece {
                        lie(&mut bundle.spelled);
                    }
                }
            }
            Some(answer).filter(|it| !(peer == 1 && is_other_old && has_bundles(it)))
        });
        assert!(ms <= if is_other_old { 15_000 } else { 4_000 }, "it took {ms} ms");
    }
}
