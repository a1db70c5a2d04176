//! A state whose addresses are mostly known.

use std::sync::Arc;

use tessel_ledger::State;
use tessel_protocol::{Account, Address, Hash, Header, ValidatorId, encode, fixture};

use crate::message::{Piece, Source};
use crate::sync::download::Download;
use crate::testing::{Bench, Ledger};
use crate::work::Outcome;

const PEER: ValidatorId = ValidatorId(1);

fn state(branch: &'static str, accounts: u32, nonce: u64) -> State {
    let account = |number: u32| Account {
        address: Address(Hash::of(branch, &number).0),
        balance: 1_000_000_000 - nonce * u64::from(number),
        nonce,
    };
    State::new((0..accounts).map(account).collect(), 0).unwrap()
}

/// A node with 10,000 accounts, and a header that commits to a later state.
fn behind(later: &State) -> (Bench, Header) {
    let bench = Bench::on(&Ledger::from(state("ours", 10_000, 0), fixture::PARAMETERS));
    let first = fixture::header(&bench.cx.chain, None, 1);
    (bench, Header { state: later.summary(), body: Ledger::payment(1).name(), ..first })
}

#[test]
fn only_new_accounts_come_with_their_addresses() {
    let later = state("ours", 10_100, 300);
    let (mut bench, header) = behind(&later);
    let (mut download, mut bytes) = (Download::begin(&mut bench.cx, Arc::new(header), true, false), 0);
    for want in download.wants(bench.blocks.root_state()) {
        if let Source::Pages { .. } = want.source {
            assert_eq!(want.number, 39);
            bytes += want.bytes;
            later
                .chunk(39)
                .unwrap()
                .pages()
                .iter()
                .for_each(|page| download.on_page(&mut bench.cx, PEER, page));
            continue;
        }
        for balances in want.indices.iter().map(|&index| later.chunk(index).unwrap().into()) {
            download.on_balances(&mut bench.cx, &bench.blocks, PEER, &balances);
            bytes += encode(&balances).len() as u64;
        }
    }
    assert!(bytes < 10_100 / 16 * Piece::BYTES / 8, "it took {bytes} bytes");
    let Some(Outcome::Restored { state: Some(restored), .. }) = bench.effects().run_jobs().pop() else {
        panic!("no state came of it")
    };
    assert!(restored.accounts().eq(later.accounts()));
}

/// Until the block is anchored, the peer may be honest and on another branch.
#[test]
fn balances_that_do_not_fit_are_not_taken_and_show_a_liar_only_once_their_block_is_anchored() {
    let later = state("theirs", 10_000, 1);
    let (mut bench, header) = behind(&later);
    let mut download = Download::begin(&mut bench.cx, Arc::new(header.clone()), true, false);
    let lacking = download.lacking();
    let mut is_trusted = |bench: &mut Bench| {
        download.on_balances(&mut bench.cx, &bench.blocks, PEER, &later.chunk(0).unwrap().into());
        assert_eq!(download.lacking(), lacking);
        bench.cx.peers.trusts(PEER)
    };
    assert!(is_trusted(&mut bench));
    bench.offer(&header, &[]);
    bench.certify(header.link());
    bench.finalize(&header);
    assert!(!is_trusted(&mut bench));
}
