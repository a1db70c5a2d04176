//! An archive that comes back too late for some bodies still gets all the others.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;

use tessel_protocol::{Height, Slot};
use tessel_replica::{Lack, Limits, Machine, Phase, Request, Source};
use tessel_store::{Batch, Store};

use crate::follower::{ARCHIVE, Follower};
use crate::history::History;
use crate::{MINUTE_MS, small, with_blocks};

/// An archive that has followed the chain up to this height, and was then away until its end.
fn away_since(history: &History, upstreams: u16, height: u32) -> Follower<'_> {
    let mut archive =
        Follower::starting_at(history.chain.start_of(Slot(height - 1)), history, upstreams, ARCHIVE);
    let store = store_up_to(history, height - 1);
    archive.run(history.chain.slot_ms(), |_, request| history.answer(&store, request));
    history.publish(&store, Slot(height));
    archive.run(MINUTE_MS, |_, request| history.answer(&store, request));
    assert_eq!((archive.height(), archive.replica.status().phase), (height, Phase::Running));
    archive
}

fn store_up_to(history: &History, height: u32) -> Store {
    let store = History { blocks: Vec::new(), ..history.clone() }.store();
    history.publish(&store, Slot(height));
    store
}

fn pruned_up_to(history: &History, height: u32, first_body: u32) -> Store {
    let (store, mut batch) = (store_up_to(history, height), Batch::default());
    batch.prune(Height(first_body));
    store.write(batch).unwrap();
    store
}

/// It lacks these bodies alone, and finds the transfer of each of the others by its id.
#[track_caller]
fn assert_lacks(archive: &Follower, history: &History, lost: impl IntoIterator<Item = u32>) {
    let (lost, state) = (Vec::from_iter(lost), &history.blocks.last().unwrap().executed.state);
    assert_eq!((archive.height() as usize, archive.holes()), (history.blocks.len(), lost.clone()));
    assert_eq!(archive.store.history_start().unwrap().0, lost.last().map_or(1, |last| last + 1));
    for block in history.blocks.iter().filter(|block| !lost.contains(&block.header.height.0)) {
        let (height, ids) = (block.header.height, block.executed.transfers.ids());
        assert_eq!(archive.store.locate(&ids[0]).unwrap(), [height]);
        assert_eq!(archive.store.transfers(height, state).unwrap().unwrap().ids(), ids);
    }
}

fn lack(heights: RangeInclusive<u32>, unheard: usize) -> Lack {
    Lack { heights: Height(*heights.start())..=Height(*heights.end()), unheard }
}

#[test]
fn it_fetches_what_any_upstream_still_has_names_the_rest_and_takes_that_when_it_turns_up() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, upstreams) = (away_since(&history, 2, 10), [70, 31].map(|it| history.store_from(it)));
    let (answer, end) = (
        |peer, request: &_| history.answer(&upstreams[usize::from(peer)], request),
        archive.now + 5 * MINUTE_MS,
    );
    while archive.now < end && (archive.height(), archive.replica.status().phase) != (100, Phase::Running) {
        archive.run(10, answer);
    }
    assert_eq!(archive.replica.status().phase, Phase::Running);
    assert_lacks(&archive, &history, 11..=30);
    assert_eq!(archive.lacks, [lack(11..=30, 0)]);

    archive.run(5 * MINUTE_MS, answer);
    let mut asked = 0;
    archive.run(30 * MINUTE_MS, |peer, request| {
        asked += u32::from(matches!(request, Request::Pieces { source: Source::Bodies, .. }));
        answer(peer, request)
    });
    assert!(asked <= 20, "it asked {asked} times for what both had denied");

    archive.restart();
    archive.run(11 * MINUTE_MS, |peer, request| history.answer(&upstreams[0], request).filter(|_| peer == 0));
    assert_eq!(archive.lacks[1..], [lack(11..=30, 1)]);
    let whole = history.store();
    archive
        .run(MINUTE_MS, |peer, request| history.answer([&upstreams[0], &whole][usize::from(peer)], request));
    assert_lacks(&archive, &history, []);
}

#[test]
fn neither_a_power_cut_at_any_write_nor_false_bodies_cost_it_one() {
    let history = History::new(small(), 60, |_| true);
    let upstream = history.store_from(21);
    for writes in 0..40 {
        let mut archive = away_since(&history, 2, 10);
        archive.round_trips_ms = vec![5, 100];
        archive.disk.writes_left.store(writes, Relaxed);
        archive.run(3 * MINUTE_MS, |peer, request| {
            let answer = history.answer(&upstream, request)?;
            Some(with_blocks(answer, |block| {
                let is_false = peer == 0 && block.header.height <= Height(56);
                block.body.iter_mut().filter(|_| is_false).for_each(|body| *body = vec![7; body.len()].into())
            }))
        });
        assert_lacks(&archive, &history, 11..=20);
    }
}

#[test]
fn it_goes_back_though_its_disk_is_always_a_block_behind_the_chain() {
    let history = History::new(small(), 200, |_| true);
    let upstream = pruned_up_to(&history, 40, 21);
    let mut archive = Follower::starting_at(history.chain.start_of(Slot(40)), &history, 1, ARCHIVE);
    archive.sync_ms = 3 * history.chain.slot_ms() / 2;
    for slot in 40..200 {
        history.publish(&upstream, Slot(slot));
        archive.run(history.chain.slot_ms(), |_, request| history.answer(&upstream, request));
    }
    assert_eq!(archive.store.history_start().unwrap(), Height(21));
}

#[test]
fn a_second_snapshot_on_its_way_back_costs_it_no_body() {
    let history = History::new(small(), 200, |_| true);
    let (early, late, whole) = (pruned_up_to(&history, 100, 31), history.store_from(131), history.store());
    for (reached, sync_ms) in (31..100).step_by(7).flat_map(|height| [(height, 1), (height, 300)]) {
        let mut archive = away_since(&history, 1, 10);
        archive.sync_ms = sync_ms;
        let end = archive.now + 5 * MINUTE_MS;
        while archive.now < end && !(2..=reached).contains(&archive.store.history_start().unwrap().0) {
            archive.run(1, |_, request| history.answer(&early, request));
        }
        archive.run(3 * MINUTE_MS, |_, request| history.answer(&late, request));
        assert_eq!(archive.store.history_start().unwrap(), Height(131));
        assert_eq!(archive.replica.status().phase, Phase::Running);
        archive.run(15 * MINUTE_MS, |_, request| history.answer(&whole, request));
        assert_lacks(&archive, &history, []);
    }
}

/// B67. A link takes few requests at once, and those for hundreds of pruned bodies never end. The one denial that counts
/// must get through, though its body has been asked for most often.
#[test]
fn it_takes_a_snapshot_though_more_bodies_are_pruned_than_its_link_takes_requests() {
    let history = History::new(Limits::default(), 800, |_| true);
    let upstream = history.store_from(500);
    for round_trip_ms in [5, 50] {
        let mut archive = away_since(&history, 1, 10);
        (archive.most_calls, archive.round_trips_ms) = (16, vec![round_trip_ms]);
        archive.restart();
        // The answers for the next body are lost until all the later ones are wanted too.
        let next = Request::Pieces { source: Source::Bodies, indices: vec![11] };
        archive.run(20_000, |_, request| history.answer(&upstream, request).filter(|_| *request != next));
        archive.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&archive, &history, 11..upstream.history_start().unwrap().0);
    }
}

/// Nonces are counted back through every later body, so it stops at the first that nobody has.
#[test]
fn known_b10_bodies_before_one_that_nobody_has_are_not_fetched() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, pruned) = (away_since(&history, 2, 10), history.store_from(31));
    archive.run(MINUTE_MS, |_, request| history.answer(&pruned, request));
    let mut other = away_since(&history, 1, 20);
    other.run(MINUTE_MS, |_, request| history.answer(&pruned, request));
    assert_lacks(&other, &history, 21..=30);

    archive.run(20 * MINUTE_MS, |peer, request| {
        history.answer([&pruned, &other.store][usize::from(peer)], request)
    });
    assert_eq!(
        archive.holes(),
        Vec::from_iter(11..=30),
        "B10 is mended: make this an ordinary test, and take it out of the README's known issues"
    );
}
