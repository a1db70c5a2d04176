//! Ways in which catching up still takes longer than it should.

use std::collections::BTreeSet;
use std::time::Instant;

use tessel_ledger::Page;

use crate::*;

/// Nothing counts the walks through the tree, so this goes by the clock, and either outcome passes.
#[test]
fn known_b37_a_start_takes_time_by_the_square_of_a_stretch_without_finality() {
    let start_after = |blocks: u32| {
        let history = History::new(Limits::default(), blocks, |_| false);
        let (upstream, mut node) = (history.store(), Follower::new(&history, 1, PRUNING));
        node.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_eq!(node.store.stored_after(Round(0)).unwrap().len(), blocks as usize);
        let began = Instant::now();
        node.restart();
        node.run(5_000, |_, _| None);
        began.elapsed()
    };
    let (short, long) = (start_after(300), start_after(1_200));
    let verdict = if long > 8 * short { "B37 shows" } else { "B37 did not show, and may be mended" };
    println!("{verdict}: a start took {short:.1?} after 300 blocks, and {long:.1?} after four times as many");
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
