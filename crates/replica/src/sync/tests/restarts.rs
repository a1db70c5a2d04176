//! What a restart does not do again.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessel_ledger::{Chunk, Page, State};
use tessel_protocol::{Account, Address, Hash, Header, Height, ValidatorId, Vote, encode, fixture};
use tessel_store::Batch;

use crate::message::{Request, Source};
use crate::peers::Peers;
use crate::sync::{CatchUp, Policy};
use crate::testing::{Bench, Ledger};
use crate::work::Outcome;

struct Node {
    bench: Bench,
    catch_up: CatchUp,
}

impl Node {
    /// Its store has these final headers, with the finalize certificates that `is_certified` picks, and no body.
    fn with(bench: Bench, headers: &[Header], is_certified: impl Fn(u32) -> bool) -> Self {
        let (chain, mut batch) = (&bench.cx.chain, Batch::default());
        for header in headers {
            let finalize =
                is_certified(header.height.0).then_some(Vote::Finalize { target: header.checkpoint() });
            for vote in finalize.into_iter().chain([header.link()]) {
                batch.certificate(fixture::quorum(chain, vote).verify(chain).unwrap());
            }
            batch.anchor(Arc::new(header.clone()));
        }
        bench.blocks.store().write(batch).unwrap();
        Self::start(bench)
    }

    fn start(bench: Bench) -> Self {
        let (mut bench, mut catch_up) = (bench.restart(), CatchUp::new(Policy::VALIDATOR, 200));
        // So many that their windows hold nothing back.
        bench.cx.peers = Peers::new(1_200, Some(ValidatorId(0)));
        catch_up.resume(&mut bench.cx, &bench.blocks).unwrap();
        Self { bench, catch_up }
    }

    /// Runs the jobs so far. Returns the indices that were asked for, and whether a state was restored.
    fn settle(&mut self, is_meant: fn(&Source) -> bool) -> (BTreeSet<u32>, Option<bool>) {
        let (effects, mut is_restored) = (self.bench.effects(), None);
        let asked = effects.asked().into_iter().flat_map(|(_, request)| match request {
            Request::Pieces { source, indices } if is_meant(&source) => indices,
            _ => Vec::new(),
        });
        let asked = asked.collect();
        for outcome in effects.run_jobs() {
            match outcome {
                Outcome::Chore(done) => self.catch_up.on_chore(&mut self.bench.cx, done),
                Outcome::Restored { header, state } => {
                    is_restored = Some(state.is_some());
                    self.catch_up.on_restored(&header, state)
                }
                _ => panic!("it does something else"),
            }
        }
        (asked, is_restored)
    }

    /// A peer gives what it is asked for, up to so many pages. Returns how many it gave, and what came of them.
    fn download(&mut self, header: &Header, pages: &[Page], most: usize) -> (usize, Option<bool>) {
        let mut given = 0;
        for _ in 0..2_000 {
            let Bench { cx, blocks, .. } = &mut self.bench;
            cx.now = cx.now + 8;
            blocks.recall(cx, header.height).unwrap();
            self.catch_up.fetch(cx, blocks, Some(header.height)).unwrap();
            let (asked, is_restored) = self.settle(|source| matches!(source, Source::Pages { .. }));
            if is_restored.is_some() || given == most {
                return (given, is_restored);
            }
            for index in asked.into_iter().take(most - given) {
                let page = &pages[index as usize];
                let download = self.catch_up.download_of(header.checkpoint());
                download.into_iter().for_each(|it| it.on_page(&mut self.bench.cx, ValidatorId(1), page));
                given += 1;
            }
        }
        panic!("it is stuck after {given} pages")
    }

    /// Takes so many turns at the gaps. Returns the rounds that were asked for.
    fn fill_gaps(&mut self, slots: u32) -> BTreeSet<u32> {
        self.bench.cx.limits.near_blocks = u32::MAX;
        let turn = |_| {
            let Bench { cx, blocks, .. } = &mut self.bench;
            cx.now = cx.now + cx.chain.slot_ms();
            self.catch_up.fill_gaps(cx, blocks).unwrap();
            self.settle(|_| true).0
        };
        (0..slots).flat_map(turn).collect()
    }
}

/// A node whose last header has a state of 3,000 pages, and those.
fn behind_a_large_state() -> (Node, Header, Vec<Page>) {
    let account =
        |number: u32| Account { address: Address(Hash::of("test", &number).0), balance: 1, nonce: 0 };
    let (bench, state) = (Bench::new(), State::new((0..48_000).map(account).collect(), 0).unwrap());
    let first = fixture::header(&bench.cx.chain, None, 1);
    let body = Ledger::payment(1).name();
    let header = Header { state: state.summary(), body, ..first };
    let pages =
        (0..Chunk::count(&header.state)).flat_map(|index| state.chunk(index).unwrap().pages()).collect();
    let mut node = Node::with(bench, std::slice::from_ref(&header), |_| true);
    node.bench.at(2, 0);
    (node, header, pages)
}

#[test]
fn a_download_goes_on_after_a_restart_and_its_files_go_once_it_is_applied() {
    let (mut node, header, pages) = behind_a_large_state();
    assert_eq!(node.download(&header, &pages, 2_200), (2_200, None));
    let mut node = Node::start(node.bench);
    assert_eq!(node.catch_up.snapshot_wanted(&node.bench.cx, &node.bench.blocks), Some(header.height));
    let (given, is_restored) = node.download(&header, &pages, 3_000);
    assert!((800..=952).contains(&given) && is_restored == Some(true), "{given} pages came");

    let state = State::from_chunks(&header.state, pages, Default::default()).unwrap();
    node.bench.blocks.skip_to(&mut node.bench.cx, header.into(), state);
    node.bench.sync();
    node.bench.effects();
    assert_eq!(node.bench.blocks.store().scratch().downloads(), [Height(1)]);
    node.catch_up.fetch(&mut node.bench.cx, &node.bench.blocks, None).unwrap();
    node.settle(|_| false);
    assert_eq!(node.bench.blocks.store().scratch().downloads(), []);
}

#[test]
fn saved_pages_that_are_wrong_or_of_another_block_are_fetched_again() {
    for is_of_this_block in [true, false] {
        let (node, header, pages) = behind_a_large_state();
        let mut wrong = pages[..100].to_vec();
        wrong[7].accounts[0].balance += 1;
        let block = if is_of_this_block { header.checkpoint() } else { node.bench.cx.chain.origin() };
        node.bench.blocks.store().scratch().save_part(header.height, 0, encode(&(block, wrong))).unwrap();
        let mut node = Node::start(node.bench);
        if is_of_this_block {
            assert_eq!(node.download(&header, &pages, 3_000), (2_900, Some(false)));
        }
        assert_eq!(node.download(&header, &pages, 4_000), (3_000, Some(true)));
    }
}

fn chain_of(blocks: u32, is_certified: impl Fn(u32) -> bool) -> Node {
    let bench = Bench::new();
    let headers = fixture::branch(&bench.cx.chain, 1..=blocks);
    Node::with(bench, &headers, is_certified)
}

/// A search from height 1 would take 16 slots to reach the newer gap, at every start.
#[test]
fn b192_the_newest_gaps_are_found_first_and_a_restart_forgets_none_and_searches_no_block_again() {
    let is_certified = |height| !(100..140).contains(&height) && !(2_000..2_040).contains(&height);
    let mut node = chain_of(2_064, is_certified);
    let asked = node.fill_gaps(1);
    assert!(asked.contains(&2_000) && !asked.contains(&100));
    assert!(node.fill_gaps(20).contains(&100));

    let mut node = Node::start(node.bench);
    let asked = node.fill_gaps(3);
    assert!(asked.contains(&2_000) && asked.contains(&100));
    assert_eq!(node.catch_up.gaps.unnoted_blocks, 0);
}

/// The store keeps the last certificate in each 16 rounds, and those may be 31 apart.
#[test]
fn old_certificates_that_every_store_thins_out_leave_no_gap() {
    let is_certified = |height| height > 400 || matches!(height % 32, 0 | 31);
    assert!(chain_of(600, is_certified).fill_gaps(10).contains(&1));
    assert!(chain_of(4_600, is_certified).fill_gaps(40).is_empty());
}
