//! An archive that comes back too late for some bodies still gets all the others.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;

use tessel_protocol::{Account, Address, Hash, Height, Round, Slot};
use tessel_replica::{Lack, Limits, MAX_PIECES, Machine, Message, Phase, Piece, Request, Source};
use tessel_store::{Batch, Store};

use crate::follower::{ARCHIVE, Follower, PRUNING};
use crate::history::{Block, History};
use crate::{MINUTE_MS, small, with_blocks};

/// An archive that has followed the chain up to this height, and was then away until its end.
fn away_since(history: &History, upstreams: u16, height: u32) -> Follower<'_> {
    let mut archive =
        Follower::starting_at(history.chain.start_of(Slot(height - 1)), history, upstreams, ARCHIVE);
    archive.draw_for(height);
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
    batch.prune(Height(1)..Height(first_body));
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

/// B137. One upstream keeps 600 bodies, and prunes one in each slot. It takes minutes to fetch them all. Any others keep fewer.
#[test]
fn it_gets_the_oldest_bodies_before_its_upstream_prunes_them_though_it_is_restarted() {
    let history = History::new(small(), 900, |_| true);
    let cases: [(&[u32], _); 5] = [
        (&[600], None),
        (&[600], Some(5)),
        (&[600], Some(20)),
        (&[300, 600, 300], None),
        (&[600, 200, 300], Some(20)),
    ];
    for (keeps, restart_after) in cases {
        let mut archive = away_since(&history, keeps.len() as u16, 10);
        let upstreams = Vec::from_iter(keeps.iter().map(|_| store_up_to(&history, 700)));
        archive.round_trips_ms = keeps.iter().map(|&keep| if keep == 600 { 2_000 } else { 1_500 }).collect();
        archive.most_calls = 16;
        archive.set_clock(history.chain.start_of(Slot(700)));
        archive.restart();
        let mut passed_at = None;
        for slot in 700..=900 {
            for (upstream, keep) in upstreams.iter().zip(keeps) {
                history.publish(upstream, Slot(slot));
                let mut batch = Batch::default();
                (0..3).for_each(|_| batch.prune(Height(1)..Height(slot + 1 - keep)));
                upstream.write(batch).unwrap();
            }
            archive.run(history.chain.slot_ms(), |peer, request| {
                history.answer(&upstreams[usize::from(peer)], request)
            });
            passed_at = passed_at.or((archive.height() > 10).then_some(slot));
            if passed_at.zip(restart_after).is_some_and(|(at, after)| slot == at + after) {
                archive.restart();
            }
        }
        let (last_lost, oldest_on_offer) = (*archive.holes().last().unwrap(), passed_at.unwrap() - 599);
        assert!(
            last_lost < oldest_on_offer + 10,
            "{keeps:?}: it lost up to {last_lost}, and was offered {oldest_on_offer}"
        );
        assert_lacks(&archive, &history, archive.holes());
    }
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

/// The store of a node that has the bodies of these heights, and those after its older snapshot.
fn store_with(history: &History, heights: impl IntoIterator<Item = u32>) -> Store {
    let (store, mut batch) = (history.store(), Batch::default());
    (0..history.blocks.len()).step_by(256).for_each(|_| batch.prune(Height(1)..Height(u32::MAX)));
    for block in heights.into_iter().map(|height| &history.blocks[height as usize - 1]) {
        batch.recover(block.header.clone(), block.body.clone(), block.executed.transfers.clone());
    }
    store.write(batch).unwrap();
    store
}

/// B10. The other archive was away too, but not for as long.
#[test]
fn it_fetches_the_bodies_before_one_that_nobody_has() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, pruned) = (away_since(&history, 2, 10), history.store_from(31));
    archive.run(MINUTE_MS, |_, request| history.answer(&pruned, request));
    let mut other = away_since(&history, 1, 20);
    other.run(MINUTE_MS, |_, request| history.answer(&pruned, request));
    assert_lacks(&other, &history, 21..=30);

    archive.run(20 * MINUTE_MS, |peer, request| {
        history.answer([&pruned, &other.store][usize::from(peer)], request)
    });
    assert_lacks(&archive, &history, 21..=30);
    assert_eq!(archive.lacks, [lack(11..=30, 0), lack(21..=30, 0)]);
}

#[test]
fn it_fills_every_gap_from_several_peers_through_a_power_cut_and_names_each_that_is_left() {
    let history = History::new(small(), 100, |_| true);
    let upstreams =
        [store_with(&history, (20..=25).chain(50..=60)), store_with(&history, (24..=30).chain([70]))];
    let gaps = [71..=88, 61..=69, 31..=49, 11..=19];
    let lost = || gaps.iter().rev().cloned().flatten();
    for writes in (0..60).step_by(3).chain([u32::MAX]) {
        let mut archive = away_since(&history, 2, 10);
        archive.disk.writes_left.store(writes, Relaxed);
        let answer = |peer, request: &_| history.answer(&upstreams[usize::from(peer)], request);
        if writes == u32::MAX {
            while (archive.height(), archive.replica.status().phase) != (100, Phase::Running) {
                archive.run(10, answer);
                assert!(archive.now < history.chain.start_of(Slot(100)));
            }
            assert_eq!(archive.lacks, gaps.clone().map(|gap| lack(gap, 0)));
        } else {
            archive.run(MINUTE_MS, answer);
        }
        assert_lacks(&archive, &history, lost());

        // A gap that is not the newest is filled too, once a peer has it.
        let upstream = store_with(&history, 11..=49);
        archive.run(2 * MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&archive, &history, (61..=69).chain(71..=88));
    }
}

#[test]
fn it_puts_together_nonces_that_take_several_requests_though_half_of_their_pages_are_lost() {
    let payer = |it| Account { address: Address(Hash::of("payer", &it).0), balance: 1 << 30, nonce: 1 << 60 };
    let mut history = History::founded(small(), (0..2_000).map(payer).collect());
    (1..=16).for_each(|slot| history.add(slot, true));
    assert!(history.blocks[4].executed.transfers.nonces().len() > MAX_PIECES * 1_024);
    let (mut archive, upstream) = (away_since(&history, 1, 2), store_with(&history, [5]));
    archive.run(MINUTE_MS, |_, request| {
        let mut answer = history.answer(&upstream, request)?;
        if let (Message::Pieces(pieces), Request::Pieces { source: Source::Nonces { .. }, .. }) =
            (&mut answer, request)
        {
            pieces.drain(..pieces.len() / 2);
        }
        Some(answer)
    });
    assert_lacks(&archive, &history, [3, 4, 6, 7, 8]);
}

/// More bodies lie between the gaps than it looks over at a time.
#[test]
fn it_finds_a_gap_of_its_own_behind_a_long_run_of_bodies() {
    let history = History::new(small(), 1_200, |_| true);
    let mut archive = away_since(&history, 1, 10);
    for (held, lost) in [(21..=1_150, Some(11..=20)), (11..=20, None)] {
        let upstream = store_with(&history, held);
        archive.run(5 * MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&archive, &history, lost.into_iter().flatten().chain(1_151..=1_192));
    }
    assert_eq!(archive.lacks, [lack(1_151..=1_192, 0), lack(11..=20, 0)]);
}

/// Upstream 0 says that it has body 80, and is then counted as one that has not answered.
#[test]
fn a_peer_that_names_a_body_and_withholds_or_falsifies_it_costs_it_no_other() {
    let history = History::new(small(), 100, |_| true);
    let upstreams = [store_with(&history, [80]), store_with(&history, 20..=25)];
    for lie in 0..6 {
        let mut archive = away_since(&history, 2, 10);
        archive.run(4 * MINUTE_MS, |peer, request| {
            let mut answer = history.answer(&upstreams[usize::from(peer)], request)?;
            if let (0, Message::Pieces(pieces), Request::Pieces { .. }) = (peer, &mut answer, request) {
                match (lie, &mut pieces[0]) {
                    (0, Piece::Nonces { .. }) => return None,
                    (1, Piece::Nonces { bytes, .. }) => *bytes = vec![0].into(),
                    (2, Piece::Nonces { pages, .. }) => *pages = u32::MAX,
                    (3, piece @ Piece::Nonces { .. }) => *piece = Piece::Pruned(Round(80)),
                    (4, Piece::Block(it)) if it.body.is_some() && it.header.height == Height(80) => {
                        return None;
                    }
                    (5, Piece::Block(it)) if it.body.is_some() && it.header.height == Height(80) => {
                        it.body = Some(vec![7; 80].into())
                    }
                    _ => {}
                }
            }
            Some(answer)
        });
        assert_lacks(&archive, &history, (11..=19).chain(26..=88));
        assert_eq!(archive.lacks[..2], [lack(26..=88, 1), lack(11..=19, 1)], "lie {lie}");
    }
}

/// B10. Upstream 1 has every body too, and gives each just before it would be left out.
#[test]
fn a_peer_that_drips_bodies_has_one_turn_and_then_another_is_asked() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, upstream) = (away_since(&history, 2, 10), store_with(&history, 12..=80));
    for mut is_due in [false, true, true, true] {
        archive.run(25 * history.chain.slot_ms(), |peer, request| {
            let drips = peer == 1 && matches!(request, Request::Pieces { source: Source::Nonces { .. }, .. });
            history.answer(&upstream, request).filter(|_| !drips || std::mem::take(&mut is_due))
        });
    }
    assert_lacks(&archive, &history, [11].into_iter().chain(81..=88));
}

/// B106. The node has executed twenty blocks that were not final, and a snapshot then passes over them and many more.
#[test]
fn bodies_that_it_had_stored_and_then_passed_over_are_indexed_though_a_gap_lies_above_them() {
    let history = History::new(small(), 100, |height| height > 20);
    let stretch = History { blocks: history.blocks[..20].to_vec(), ..history.clone() }.store();
    let upstream = history.store_from(31);
    for writes in (0..30).step_by(3).chain([u32::MAX]) {
        let mut node = Follower::new(&history, 1, PRUNING);
        node.run(MINUTE_MS, |_, request| history.answer(&stretch, request));
        // As if the snapshot had come sooner than a worker could execute them again.
        let (mut batch, Block { header, executed, .. }) = (Batch::default(), &history.blocks[87]);
        history.blocks[..88].iter().for_each(|block| batch.anchor(block.header.clone()));
        batch.skip_to(header.clone(), executed.state.clone());
        node.store.write(batch).unwrap();

        node.settings.keep_bodies = ARCHIVE;
        node.restart();
        node.disk.writes_left.store(writes.saturating_add(30), Relaxed);
        node.run(2 * MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&node, &history, 21..=30);
    }
}
