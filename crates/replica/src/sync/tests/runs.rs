//! A state in which accounts have settings, and one has paid many orders.

use std::sync::Arc;

use tessel_ledger::{Balances, Bundle, Draft, Run, State};
use tessel_protocol::*;

use crate::message::Source;
use crate::sync::download::Download;
use crate::testing::{Bench, Ledger};
use crate::work::Outcome;

const PEER: ValidatorId = ValidatorId(1);
const PAYER: u32 = 300;

/// A node at 600 accounts, and a later state. There all of the first chunk have settings, and the payer has 19 runs.
fn behind() -> (Bench, Download, State) {
    let account =
        |number: u32| Account { address: Address(Hash::of("ours", &number).0), balance: 100_000, nonce: 0 };
    let first = State::new((0..600).map(account).collect(), 0).unwrap();
    let parameters = Parameters { rules: Rules::V9, ..fixture::PARAMETERS };
    let mut bench = Bench::on(&Ledger::from(first.clone(), parameters));
    let (chain, choice) = (&bench.cx.chain, Choice { takes_orders: true, ..Choice::default() });
    let change = |number| choice.transfer(chain.id(), account(number).address, 0, 31, Slot(9)).unwrap();
    let order =
        |number: u64| Transfer { nonce: Serial::Order(number << 20).nonce().unwrap(), ..change(PAYER) };
    let mut draft = Draft::new(&first, chain, Slot(1));
    for transfer in (0..256).chain([PAYER]).map(change).chain((0..300).map(order)) {
        let signed = Verified::from_own_disk(SignedTransfer::new(transfer, WalletSignature([0; 64])));
        assert!(draft.add(&signed, &mut Vec::new(), usize::MAX));
    }
    let later = draft.finish().state;
    let header =
        Header { state: later.summary(), body: Ledger::payment(1).name(), ..fixture::header(chain, None, 1) };
    let download = Download::begin(&mut bench.cx, Arc::new(header), true, false);
    (bench, download, later)
}

fn run_of(state: &State, index: u32) -> Run {
    state.records().get(PAYER).unwrap().used.run(index).unwrap()
}

/// Answers all that is wanted now, and says what that was.
fn serve(bench: &mut Bench, download: &mut Download, state: &State) -> Vec<(&'static str, usize)> {
    let wants = download.wants(bench.blocks.root_state());
    let mut answer = |source, index: u32| match source {
        Source::Balances { .. } => {
            download.on_balances(&mut bench.cx, &bench.blocks, PEER, &state.chunk(index).unwrap().into());
            "balances"
        }
        Source::Runs { account, .. } => {
            download.on_run(&mut bench.cx, PEER, account, index, &run_of(state, index));
            "runs"
        }
        // As a peer of release 0.4.0 does.
        Source::Bundles { .. } => "no bundles",
        _ => {
            download.on_page(
                &mut bench.cx,
                PEER,
                &state.chunk(index / 16).unwrap().pages()[index as usize % 16],
            );
            "pages"
        }
    };
    let answered =
        wants.iter().map(|want| Vec::from_iter(want.indices.iter().map(|&it| answer(want.source, it))));
    answered.map(|kinds| (kinds[0], kinds.len())).collect()
}

#[test]
fn the_state_is_whole_only_with_every_run_and_a_crowded_chunk_comes_by_pages() {
    let (mut bench, mut download, later) = behind();
    assert_eq!(serve(&mut bench, &mut download, &later), [("balances", 2), ("pages", 6)]);
    for page in later.chunk(0).unwrap().pages().iter().skip(1) {
        download.on_page(&mut bench.cx, PEER, page);
    }
    assert_eq!(serve(&mut bench, &mut download, &later), [("pages", 1)]);
    download.on_run(&mut bench.cx, PEER, PAYER, 17, &run_of(&later, 17));
    assert_eq!(serve(&mut bench, &mut download, &later), [("no bundles", 1)]);
    assert!(!download.is_whole() && bench.effects().run_jobs().is_empty());
    bench.cx.now = bench.cx.now + 1_001;
    download.review(&bench.cx);
    assert_eq!(serve(&mut bench, &mut download, &later), [("no bundles", 1), ("runs", 16), ("runs", 2)]);
    let Some(Outcome::Restored { state: Some(restored), .. }) = bench.effects().run_jobs().pop() else {
        panic!("no state came of it")
    };
    assert!(restored.records().get(PAYER).unwrap().used.contains(299 << 20));
    download.on_run(&mut bench.cx, PEER, PAYER, 0, &run_of(&later, 0));
    assert!(download.is_whole() && bench.effects().run_jobs().is_empty() && bench.cx.peers.trusts(PEER));
}

#[test]
fn a_run_out_of_its_place_is_not_taken_and_shows_a_liar() {
    let (mut bench, mut download, later) = behind();
    (0..2).for_each(|_| drop(serve(&mut bench, &mut download, &later)));
    let lacking = download.lacking();
    download.on_run(&mut bench.cx, PEER, PAYER, 1, &run_of(&later, 2));
    assert_eq!((download.lacking(), bench.cx.peers.trusts(PEER)), (lacking, false));
}

#[test]
fn b2060_progress_counts_the_numbers_of_orders() {
    let (mut bench, mut download, later) = behind();
    (0..2).for_each(|_| drop(serve(&mut bench, &mut download, &later)));
    assert_eq!((download.percent_done(), download.is_whole()), (92, false));
    let bundle = Bundle::of(PAYER, 0, later.records().within(PAYER..512)).unwrap();
    download.on_bundle(&mut bench.cx, PEER, PAYER, 0, &bundle);
    assert_eq!((download.percent_done(), download.is_whole()), (100, true));
}

#[test]
fn b2060_numbers_that_another_state_has_are_not_fetched_again() {
    let (mut bench, download, later) = behind();
    let mut download = download.reusing(vec![later.records().clone()]);
    (0..2).for_each(|_| drop(serve(&mut bench, &mut download, &later)));
    assert!(matches!(bench.effects().run_jobs()[..], [Outcome::Restored { state: Some(_), .. }]));
}

#[test]
fn b2060_a_peer_that_calls_balances_too_long_when_they_are_not_is_found_out() {
    let (mut bench, mut download, later) = behind();
    let (liar, too_long) = (ValidatorId(2), Balances { index: 1, ..Balances::default() });
    download.on_balances(&mut bench.cx, &bench.blocks, liar, &too_long);
    (0..2).for_each(|_| drop(serve(&mut bench, &mut download, &later)));
    assert_eq!([PEER, liar].map(|it| bench.cx.peers.trusts(it)), [true, false]);
}
