use tessel_protocol::{Account, Address, StateSummary, fixture, merkle};

use super::*;
use crate::peers::Peers;
use crate::testing::Bench;

const PEER: ValidatorId = ValidatorId(1);

/// A download of 2^27 accounts whose chunks are all alike, and its pages.
fn large(cx: &mut Context) -> (Download, impl Fn(u32) -> Page + use<>) {
    let account =
        |number: u32| Account { address: Address(Hash::of("test", &number).0), balance: 1, nonce: 0 };
    let state = State::new((0..Chunk::ACCOUNTS).map(account).collect(), 0).unwrap();
    let levels = std::iter::successors(Some(state.summary().root), |root| Some(merkle::parent(root, root)));
    let mut path = Vec::from_iter(levels.take(20));
    let summary = StateSummary { root: path.pop().unwrap(), accounts: 1 << 27, burned: 0 };
    let pages = Chunk { path, ..state.chunk(0).unwrap() }.pages();
    let header = Header { state: summary, ..fixture::header(&cx.chain, None, 1) };
    let page = move |index| Page { index, ..pages[(index % Chunk::PAGES) as usize].clone() };
    (Download::begin(cx, header.into(), true, false), page)
}

#[test]
fn a_short_page_counts_only_under_a_root_that_a_whole_path_has_proved() {
    let spoilers: [fn(&mut Page); 3] =
        [|page| page.accounts[3].balance += 1, |page| page.index += 1, |page| page.path[3] = Hash::ZERO];
    for spoil in spoilers {
        let cx = &mut Bench::new().cx;
        let (mut download, whole) = large(cx);
        let (count, summary) = (download.lacking(), download.header.state);
        let short = |index| {
            let mut page = whole(index);
            page.shorten(&summary);
            page
        };
        let mut false_page = short(7);
        spoil(&mut false_page);
        let outcomes = [short(5), whole(0), short(5), short(21), false_page].map(|page| {
            download.on_page(cx, PEER, &page);
            (count - download.lacking(), cx.peers.trusts(PEER))
        });
        assert_eq!(outcomes, [(0, true), (1, true), (2, true), (2, true), (2, false)]);
    }
}

#[test]
fn a_large_state_that_comes_steadily_has_not_stalled() {
    let cx = &mut Bench::new().cx;
    let (mut download, page) = large(cx);
    for slot in 0..3 {
        cx.now = cx.now + cx.chain.slot_ms();
        (5_000 * slot..5_000 * (slot + 1)).for_each(|index| download.on_page(cx, PEER, &page(index)));
        download.review(cx);
        assert!(!download.is_stalled());
    }
    assert!(download.roots.len() <= 2);
    cx.now = cx.now + 2 * cx.chain.slot_ms();
    download.review(cx);
    assert!(download.is_stalled());
}

#[test]
fn a_follower_asks_for_whole_chunks_and_believes_only_true_ones() {
    let cx = &mut Bench::new().cx;
    cx.peers = Peers::new(2, None);
    let (mut download, page) = large(cx);
    let first = download.wants(&State::new(Vec::new(), 0).unwrap()).swap_remove(0);
    assert_eq!(
        (first.source, first.indices),
        (Source::Chunks { height: download.header.height }, (0..16).collect())
    );

    let accounts = (0..Chunk::PAGES).flat_map(|index| page(index).accounts).collect();
    let (count, mut chunk) = (
        download.lacking(),
        Chunk { index: 3, accounts, path: page(0).path.split_off(4), ..Chunk::default() },
    );
    download.on_chunk(cx, PEER, &chunk);
    (chunk.index, chunk.accounts[9].nonce) = (4, 1);
    download.on_chunk(cx, PEER, &chunk);
    assert_eq!((count - download.lacking(), cx.peers.trusts(PEER)), (16, false));
}

#[test]
fn progress_is_the_part_of_the_pages_that_have_come() {
    let cx = &mut Bench::new().cx;
    let account =
        |number: u32| Account { address: Address(Hash::of("test", &number).0), balance: 1, nonce: 0 };
    let state = State::new((0..4 * Chunk::ACCOUNTS).map(account).collect(), 0).unwrap();
    let header = Header { state: state.summary(), ..fixture::header(&cx.chain, None, 1) };
    let mut download = Download::begin(cx, header.into(), true, false);
    assert_eq!(download.percent_done(), 0);
    let after =
        |index| (download.on_chunk(cx, PEER, &state.chunk(index).unwrap()), download.percent_done()).1;
    assert_eq!([2, 0, 0, 1, 3].map(after), [25, 50, 50, 75, 100]);
}
