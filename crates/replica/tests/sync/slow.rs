//! Ways in which catching up has taken longer than it should.

use std::collections::BTreeSet;

use tessel_replica::{Input, Job};

use crate::*;

/// `STRETCH=28800` makes the longer one eight hours.
#[test]
fn b37_the_work_for_each_block_of_a_stretch_without_finality_does_not_grow_with_its_length() {
    let visits_per_block = |blocks: u32| {
        // With room for few results, the blocks are executed a third time as they become final.
        let limits = Limits { segment_headers: 64, window_blocks: 16, prefetch_bytes: 1_000, ..usual() };
        let history = History::new(limits, blocks, |_| false);
        let (upstream, mut node) = (history.store(), Follower::new(&history, 1, ARCHIVE));
        let ms = 20_000 + 20 * u64::from(blocks);
        node.round_trips_ms = vec![2];
        node.run(ms, |_, request| history.answer(&upstream, request));
        assert_eq!(node.store.stored_after(Round(0)).unwrap().len(), blocks as usize);
        let (fetching, began) = (node.replica.visits(), std::time::Instant::now());

        node.restart();
        node.run(ms, |_, _| None);
        let (starting, took) = (node.replica.visits(), began.elapsed());

        let finalize = Vote::Finalize { target: history.blocks.last().unwrap().header.checkpoint() };
        let finalized = Some(fixture::quorum(&history.chain, finalize));
        node.tell(0, certified(Best { finalized, ..Best::default() }));
        node.run(ms, |_, _| None);
        assert_eq!(node.reported.len(), blocks as usize);
        let visits = [fetching, starting, node.replica.visits() - starting].map(|it| it / u64::from(blocks));
        println!(
            "{blocks} blocks: {visits:?} visits each. A start took {took:.1?}, and reporting {:.1?}",
            began.elapsed() - took
        );
        visits
    };
    let longer = std::env::var("STRETCH").map_or(1_000, |it| it.parse().unwrap());
    let (short, long) = (visits_per_block(250), visits_per_block(longer));
    assert!((0..3).all(|phase| 2 * long[phase] < 3 * short[phase]), "{short:?} grew to {long:?}");
}

/// A follower that has fetched a whole stretch without finality.
fn in_a_stretch(history: &History) -> Follower<'_> {
    let (upstream, mut node) = (history.store(), Follower::new(history, 1, PRUNING));
    node.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
    assert_eq!(node.store.stored_after(Round(0)).unwrap().len(), history.blocks.len());
    node
}

/// With these limits, a foothold is saved after about every fifty blocks.
fn stretch() -> History {
    History::new(Limits { prefetch_bytes: 200, ..usual() }, 300, |_| false)
}

fn finalize_all(node: &mut Follower, history: &History) {
    let finalize = Vote::Finalize { target: history.blocks.last().unwrap().header.checkpoint() };
    let finalized = Some(fixture::quorum(&history.chain, finalize));
    node.tell(0, certified(Best { finalized, ..Best::default() }));
    node.run(MINUTE_MS, |_, _| None);
    let reported = node.reported.iter().map(|block| block.state.summary());
    assert!(reported.eq(history.blocks.iter().map(|block| block.header.state)));
}

#[test]
fn b37_a_start_executes_only_the_newest_blocks_of_a_stretch_and_reads_few_of_the_others() {
    let history = stretch();
    let mut node = in_a_stretch(&history);
    node.restart();
    node.jobs = 0;
    node.disk.body_reads.store(0, Relaxed);
    node.run(5_000, |_, _| None);
    let bodies = node.disk.body_reads.load(Relaxed);
    assert!((1..=8).contains(&node.jobs) && bodies < 100, "{} jobs read {bodies} bodies", node.jobs);
    finalize_all(&mut node, &history);
}

/// The first body that the start asks for cannot be read, as if it had been pruned just then.
#[test]
fn b37_a_start_whose_leap_fails_executes_each_block() {
    let history = stretch();
    let mut node = in_a_stretch(&history);
    node.restart();
    node.jobs = 0;
    node.disk.hides_a_body.store(true, Relaxed);
    node.run(5_000, |_, _| None);
    assert_eq!(node.jobs, 301);
    finalize_all(&mut node, &history);
}

/// Meanwhile a part of the stretch becomes final and is pruned, or all of it, or a rival branch, or a snapshot passes over it.
/// Or there is a fork. The job has read the store before that, or reads it after.
#[test]
fn b37_a_leap_that_ends_late_changes_no_answer() {
    let stretch = History::new(Limits { prefetch_bytes: 200, ..small() }, 80, |_| false);
    let outcomes = [(40, 41), (72, 73), (73, 74), (80, 81), (79, 90), (20, 90), (80, 130)];
    for ((shared, last_slot), reads_early) in outcomes.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut history = History { blocks: stretch.blocks[..shared].to_vec(), ..stretch.clone() };
        let first_slot = if last_slot == 90 { 81 } else { shared as u32 + 1 };
        (first_slot..=last_slot).for_each(|slot| history.add(slot, true));
        let (mut node, upstream) = (in_a_stretch(&stretch), history.store());
        node.settings.keep_bodies = Some(1);
        node.restart();
        node.holds_a_job = true;
        node.run(1, |_, _| None);
        let early = node.held.take_if(|_| reads_early).map(Job::run);
        node.run(20_000, |_, request| history.answer(&upstream, request));
        let done = early.unwrap_or_else(|| node.held.take().unwrap().run());
        node.schedule(node.now, Input::Done(done));
        node.run(20_000, |_, request| history.answer(&upstream, request));

        let case = format!("{shared} blocks stay, up to slot {last_slot}, read early: {reads_early}");
        let (is_halted, is_fork) = (node.replica.status().phase == Phase::Halted, shared == 20);
        let height = if is_fork { 0 } else { history.blocks.len() as u32 };
        assert_eq!((node.height(), is_halted, node.replica.check()), (height, is_fork, Ok(())), "{case}");
        for block in &node.reported {
            let header = &history.blocks[block.proof.header.height.0 as usize - 1].header;
            assert_eq!((&block.proof.header, block.state.summary()), (&**header, header.state), "{case}");
        }
    }
}

/// A report needs the block's own state and the ids of its transfers, and neither is on the disk.
#[test]
fn known_b37_clients_wait_while_every_block_of_a_stretch_is_executed_again_as_it_becomes_final() {
    let history = stretch();
    let mut node = in_a_stretch(&history);
    node.jobs = 0;
    finalize_all(&mut node, &history);
    assert!(
        node.jobs >= 290,
        "B37 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

/// A follower that is far behind, and a state of 1,024 pieces, each a chunk's balances. Peers have its snapshot of `BEGUN`, and give no other.
struct Trickle {
    history: History,
    upstream: Store,
}

const BEGUN: Height = Height(40);
const PAGES: u32 = 1_024;

impl Trickle {
    fn new() -> Self {
        let limits = Limits { segment_headers: 64, ..small() };
        let history = History::with_idle_accounts(256 * PAGES - 1, limits, 48, |_| true);
        let upstream = History { blocks: Vec::new(), ..history.clone() }.store();
        history.publish(&upstream, Slot(44));
        Self { history, upstream }
    }

    fn follower(&self) -> Follower<'_> {
        Follower::starting_at(self.history.chain.start_of(Slot(49)), &self.history, 1, PRUNING)
    }

    /// Gives the pages from `first_page` on, and the bodies up to `last_body`. Notes which pages it gave.
    fn run(&self, node: &mut Follower, ms: u64, first_page: u32, last_body: u32) -> BTreeSet<u32> {
        let mut given = BTreeSet::new();
        node.run(ms, |_, request| {
            let Request::Pieces { source, indices } = request else {
                return denial(request, self.history.answer(&self.upstream, request));
            };
            let is_given = |index: &u32| match *source {
                Source::Balances { height } => height == BEGUN && *index >= first_page,
                Source::Pages { .. } => false,
                Source::Bodies => *index <= last_body,
                _ => true,
            };
            let indices = Vec::from_iter(indices.iter().copied().filter(is_given));
            given.extend(indices.iter().copied().filter(|_| is_for_pages(request)));
            let answer = self.history.answer(&self.upstream, &Request::Pieces { source: *source, indices });
            if *source == Source::Bodies { answer } else { denial(request, answer) }
        });
        given
    }
}

/// B57. As under loss, each try brings a share of the pages that are lacking: here half of them, every three seconds.
#[test]
fn a_snapshot_that_is_nearly_whole_and_still_coming_is_finished() {
    let peers = Trickle::new();
    let mut node = peers.follower();
    for halvings in 1..=PAGES.ilog2() + 1 {
        // Peers save their next snapshot, and keep the one that was begun.
        peers.history.publish(&peers.upstream, Slot(if halvings < 5 { 44 } else { 48 }));
        peers.run(&mut node, 3_000, PAGES >> halvings, 0);
    }
    assert_eq!(node.height(), BEGUN.0);
}

/// B57. Its last pages do not come for a minute. Meanwhile peers save another, or bodies bring the node near.
#[test]
fn a_snapshot_that_has_stalled_is_kept_while_other_ways_are_tried() {
    for (last_slot, last_body) in [(48, 0), (44, 32)] {
        let peers = Trickle::new();
        let mut node = peers.follower();
        peers.run(&mut node, 3_000, 10, 0);
        peers.history.publish(&peers.upstream, Slot(last_slot));
        peers.run(&mut node, MINUTE_MS, PAGES, last_body);
        assert_eq!(node.height(), last_body);
        assert_eq!(peers.run(&mut node, 3_000, 0, last_body), (0..10).collect());
        assert_eq!(node.height(), BEGUN.0);
    }
}
