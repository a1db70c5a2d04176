//! Ways in which catching up still takes longer than it should.

use std::collections::BTreeSet;

use tessel_ledger::Page;

use crate::*;

/// `STRETCH=28800` makes the longer one eight hours.
#[test]
fn b37_the_work_for_each_block_of_a_stretch_without_finality_does_not_grow_with_its_length() {
    let visits_per_block = |blocks: u32| {
        // With room for few results, the blocks are executed a third time as they become final.
        let limits =
            Limits { segment_headers: 64, window_blocks: 16, prefetch_bytes: 1_000, ..Limits::default() };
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

/// No state is saved but that of a final block, so the time goes with the transfers of the stretch.
#[test]
fn known_b37_a_start_executes_every_block_of_a_stretch_without_finality_again() {
    const BLOCKS: u32 = 300;
    let history = History::new(Limits::default(), BLOCKS, |_| false);
    let (upstream, mut node) = (history.store(), Follower::new(&history, 1, PRUNING));
    node.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
    node.restart();
    node.jobs = 0;
    node.run(5_000, |_, _| None);
    assert!(
        node.jobs >= BLOCKS,
        "B37 is mended: make this an ordinary test, and take it out of the README's known issues"
    );
}

/// As under loss, each try brings a share of the pages that are lacking: here half of them, every three seconds.
#[test]
fn known_b57_a_snapshot_that_is_nearly_whole_and_still_coming_is_thrown_away() {
    const BEGUN: Height = Height(40);
    let history =
        History::with_idle_accounts(16_383, Limits { segment_headers: 64, ..small() }, 48, |_| true);
    let pages = Page::count(&history.genesis.summary());
    let upstream = History { blocks: Vec::new(), ..history.clone() }.store();
    let mut node = Follower::starting_at(history.chain.start_of(Slot(49)), &history, 1, PRUNING);
    let (mut given, mut given_at_restart) = (BTreeSet::new(), None);
    for halvings in 1..=pages.ilog2() + 1 {
        // Peers save their next snapshot, and keep the one that was begun.
        history.publish(&upstream, Slot(if halvings < 5 { 44 } else { 48 }));
        node.run(3_000, |_, request| match request {
            Request::Pieces { source: source @ Source::Pages { height: BEGUN }, indices } => {
                let indices = Vec::from_iter(indices.iter().copied().filter(|&it| it >= pages >> halvings));
                given.extend(indices.iter().copied());
                history.answer(&upstream, &Request::Pieces { source: *source, indices })
            }
            Request::Pieces { source: Source::Pages { height }, .. } if *height > BEGUN => {
                given_at_restart.get_or_insert(given.len() as u32);
                None
            }
            _ if is_for_pages(request) => None,
            _ => denial(request, history.answer(&upstream, request)),
        });
    }
    let given = given_at_restart
        .filter(|&given| given < pages)
        .expect("B57 is mended: make this an ordinary test, and take it out of the README's known issues");
    println!("it began another snapshot when it had {given} pages of {pages}");
    assert!(100 * given > 95 * pages, "it gave up for another reason, with {given} pages of {pages}");
}
