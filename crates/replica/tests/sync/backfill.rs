//! An archive ends with every body that it can get, and any node gets one for a client or a follower.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;

use tessel_protocol::{Height, Slot};
use tessel_replica::{
    Era, Errand, Found, Holding, Input, Machine, Message, Phase, Piece, RecordPage, Request, Source,
};
use tessel_store::{Batch, Heights, Store};

use crate::follower::{ARCHIVE, Follower, PRUNING};
use crate::history::{Block, History};
use crate::{MINUTE_MS, small, usual};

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

/// The heights that it has logged as missing, with so many peers unheard.
fn logged(archive: &Follower, unheard: usize) -> Vec<u32> {
    let lacks = archive.lacks.iter().filter(|lack| lack.unheard == unheard);
    let heights: Heights = lacks.map(|lack| *lack.heights.start()..*lack.heights.end() + 1).collect();
    heights.iter().flat_map(|run| run.start.0..run.end.0).collect()
}

fn record_asked(request: &Request) -> Option<u32> {
    if let Request::Pieces { source: Source::Record { height, .. }, .. } = request {
        Some(height.0)
    } else {
        None
    }
}

fn with_page(mut answer: Message, change: impl FnOnce(&mut RecordPage)) -> Message {
    if let Message::Pieces(pieces) = &mut answer
        && let [Piece::Record(page)] = &mut pieces[..]
    {
        change(page);
    }
    answer
}

/// What a liar says to a request for what it holds.
fn offer_of_all(request: &Request) -> Option<Message> {
    let &Request::Holding { start, end } = request else { return None };
    Some(Message::Pieces(vec![Piece::Holding(Holding { start, is_kept: true, runs: vec![(start, end)] })]))
}

#[test]
fn it_fetches_what_any_upstream_still_has_names_the_rest_and_takes_that_when_it_turns_up() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, upstreams) = (away_since(&history, 2, 10), [70, 31].map(|it| history.store_from(it)));
    let answer = |peer, request: &_| history.answer(&upstreams[usize::from(peer)], request);
    let is_filling = |it: &Follower| it.replica.status().history.is_filling(&it.store, Height(it.height()));
    let lacking = |it: &Follower| it.replica.status().history.lacking(&it.store, it.replica.status().height);
    let end = archive.now + MINUTE_MS;
    while archive.now < end && (archive.height() < 100 || is_filling(&archive)) {
        archive.run(1, answer);
        let status = archive.replica.status();
        assert!(status.height < Height(31) || lacking(&archive).contains(&Height(30)));
    }
    assert_eq!((archive.replica.status().phase, is_filling(&archive)), (Phase::Running, false));
    assert_lacks(&archive, &history, 11..=30);
    assert_eq!(logged(&archive, 0), Vec::from_iter(11..=30));
    assert_eq!(lacking(&archive), Heights::from([Height(11)..Height(31)]));

    archive.run(20 * MINUTE_MS, answer);
    let (mut asked, lacks) = (0, archive.lacks.len());
    archive.run(30 * MINUTE_MS, |peer, request| {
        asked += u32::from(matches!(request, Request::Holding { .. }) || record_asked(request).is_some());
        answer(peer, request)
    });
    assert!(asked <= 20 && archive.lacks.len() == lacks, "it asked {asked} times for what both had denied");

    archive.restart();
    archive.run(11 * MINUTE_MS, |peer, request| history.answer(&upstreams[0], request).filter(|_| peer == 0));
    assert_eq!(logged(&archive, 1), Vec::from_iter(11..=30));
    let whole = history.store();
    archive.run(11 * MINUTE_MS, |peer, request| {
        history.answer([&upstreams[0], &whole][usize::from(peer)], request)
    });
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
            let falsify = |page: &mut RecordPage| page.bytes = vec![7; page.bytes.len()].into();
            Some(if peer == 0 { with_page(answer, falsify) } else { answer })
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

/// B137. Its only upstream prunes, and has passed over nearly all itself. That one's upstream stands for the keepers.
#[test]
fn it_gets_every_body_through_an_upstream_that_fetches_on_its_behalf_and_stores_none() {
    let history = History::new(small(), 200, |_| true);
    for lost in [0..0, 35..60] {
        let keepers = store_with(&history, (1..=200).filter(|height| !lost.contains(height)));
        let mut upstream = Follower::new(&history, 1, Some(2));
        upstream.run(MINUTE_MS, |_, request| history.answer(&keepers, request));
        let (mut archive, holes) = (away_since(&history, 1, 10), upstream.holes());
        assert!(holes.len() >= 190);
        archive.run(2 * MINUTE_MS, |_, request| {
            match Errand::for_request(&upstream.store, request).unwrap() {
                Some(errand) => {
                    upstream.seek(errand, |_, request| history.answer(&keepers, request)).answer(request)
                }
                None => history.answer(&upstream.store, request),
            }
        });
        assert_lacks(&archive, &history, lost);
        assert_eq!(upstream.holes(), holes);
    }
}

#[test]
fn a_client_gets_an_old_block_or_hears_that_nobody_has_it_or_that_the_node_is_busy() {
    let history = History::new(small(), 100, |_| true);
    let (mut node, upstream) = (Follower::new(&history, 1, Some(2)), history.store_from(20));
    let answer = |_, request: &_| history.answer(&upstream, request);
    node.run(MINUTE_MS, answer);
    for height in [0, 19, 20, 50, 100, 101] {
        let ids = match node.seek(Errand::Block(Height(height)), answer) {
            Found::Block(block) => Some(block.transfers.ids().to_vec()),
            Found::Nothing => None,
            other => panic!("{other:?}"),
        };
        let truth = (20..=100)
            .contains(&height)
            .then(|| history.blocks[height as usize - 1].executed.transfers.ids());
        assert_eq!(ids.as_deref(), truth, "height {height}");
    }
    assert!(matches!(node.seek(Errand::Block(Height(70)), |_, request| offer_of_all(request)), Found::Busy));

    node.run(MINUTE_MS, answer);
    let mut asked = 0;
    for ticket in 0..5_000 {
        node.schedule(node.now, Input::Errand { ticket, errand: Errand::Block(Height(ticket as u32 % 96)) });
    }
    node.run(9 * history.chain.slot_ms(), |peer, request| {
        asked += u32::from(matches!(request, Request::Holding { .. }) || record_asked(request).is_some());
        answer(peer, request)
    });
    let blocks = node.found.values().filter(|found| matches!(found, Found::Block(_))).count();
    assert!(node.found.len() == 5_000 && blocks >= 76 && asked <= 96, "{blocks} blocks for {asked} requests");
}

/// The store holds other bytes than were meant for it, as if they had rotted under a checksum that missed it.
#[test]
fn a_rotten_body_is_found_by_the_slow_check_or_by_a_client_and_is_mended() {
    let history = History::new(small(), 100, |_| true);
    let upstream = history.store();
    let answer = |_, request: &_| history.answer(&upstream, request);
    let mut archive = away_since(&history, 1, 100);
    let rot = |archive: &Follower, height: usize| {
        let (Block { header, body, executed, .. }, mut batch) =
            (&history.blocks[height - 1], Batch::default());
        // The last byte is of a signature, which only the body's name covers.
        let rotten = [&body[..body.len() - 1], &[0x55]].concat();
        batch.recover(header.clone(), rotten.into(), executed.transfers.clone());
        archive.store.write(batch).unwrap();
    };
    rot(&archive, 40);
    assert!(
        matches!(archive.seek(Errand::Block(Height(40)), answer), Found::Block(it) if it.body == history.blocks[39].body)
    );
    [1, 77, 96].into_iter().for_each(|height| rot(&archive, height));
    archive.run(100 * history.chain.slot_ms(), answer);
    archive.damaged.sort();
    assert_eq!(archive.damaged, [1, 40, 77, 96]);
    for Block { header, body, .. } in &history.blocks {
        assert_eq!(archive.store.body(&header.checkpoint()).unwrap().as_ref(), Some(body));
    }
}

#[test]
fn the_slow_check_begins_no_read_while_its_last_has_not_ended() {
    let history = History::new(small(), 100, |_| true);
    let mut archive = away_since(&history, 1, 100);
    let jobs = archive.jobs;
    archive.holds_a_job = true;
    archive.run(MINUTE_MS, |_, _| None);
    assert_eq!(archive.jobs, jobs);
    let done = archive.held.take().unwrap().run();
    archive.schedule(archive.now, Input::Done(done));
    archive.run(MINUTE_MS, |_, _| None);
    assert!(archive.jobs > jobs + 10);
}

#[test]
fn only_the_operators_word_takes_whole_eras_from_an_archive_and_it_does_not_fetch_them_again() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, upstream) = (Follower::new(&history, 1, ARCHIVE), history.store());
    history.publish(&archive.store, Slot(100));
    for (forget_below, lost) in [(45, 40), (u32::MAX, 88), (0, 0)] {
        archive.settings.forget_below = Height(forget_below);
        archive.restart();
        archive.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&archive, &history, 1..=lost);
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
    let history = History::new(usual(), 800, |_| true);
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
    batch.prune(Height(1)..Height(u32::MAX));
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
    assert_eq!(logged(&archive, 0), Vec::from_iter(11..=30));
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
        archive.run(MINUTE_MS, answer);
        assert_eq!(logged(&archive, 0), Vec::from_iter(lost()));
        assert_lacks(&archive, &history, lost());

        // A gap that is not the newest is filled too, once a peer has it.
        let upstream = store_with(&history, 11..=49);
        archive.run(2 * MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&archive, &history, (61..=69).chain(71..=88));
    }
}

#[test]
fn it_finds_a_gap_of_its_own_behind_a_long_run_of_bodies() {
    let history = History::new(small(), 1_200, |_| true);
    let mut archive = away_since(&history, 1, 10);
    for (held, lost) in [(21..=1_150, Some(11..=20)), (11..=20, None)] {
        let upstream = store_with(&history, held);
        archive.run(5 * MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&archive, &history, lost.into_iter().flatten().chain(1_151..=1_192));
    }
}

/// Upstream 0 is the quicker, and offers every body.
#[test]
fn a_peer_that_offers_bodies_and_withholds_or_falsifies_them_costs_it_none_and_few_requests() {
    let history = History::new(small(), 100, |_| true);
    let (whole, honest) = (history.store(), store_with(&history, 20..=70));
    for lie in 0..7 {
        let (mut archive, asked) = (away_since(&history, 2, 10), Cell::new(0));
        archive.round_trips_ms = vec![5, 100];
        let answer = |peer, request: &Request| {
            if peer == 1 || record_asked(request).is_none() {
                return offer_of_all(request)
                    .filter(|_| peer == 0)
                    .or_else(|| history.answer(&honest, request));
            }
            asked.set(asked.get() + 1);
            let answer = history.answer(&whole, request).filter(|_| lie > 0)?;
            Some(with_page(answer, |page| match lie {
                1 => page.count = 0,
                2 => page.count = u32::MAX,
                3 => page.index = 1,
                4 => page.bytes = page.bytes.slice(1..),
                5 => page.bytes = [&page.bytes[..page.bytes.len() - 1], &[0x7f]].concat().into(),
                _ => page.height = page.height + 1_000,
            }))
        };
        archive.run(4 * MINUTE_MS, answer);
        assert_lacks(&archive, &history, (11..=19).chain(71..=88));
        archive.run(30 * MINUTE_MS, answer);
        asked.set(0);
        archive.run(60 * MINUTE_MS, answer);
        assert!(asked.get() < 500, "lie {lie} drew {} requests in 900 slots", asked.get());
    }
}

/// B10. Upstream 1 has every body too, and gives each just before it would be given up on.
#[test]
fn a_peer_that_drips_bodies_delays_only_the_first_few() {
    let history = History::new(small(), 400, |_| true);
    let (mut archive, upstream, mut dripped) =
        (away_since(&history, 2, 10), store_with(&history, 12..=380), 0);
    archive.round_trips_ms = vec![100, 11 * history.chain.slot_ms()];
    let offers = Era::covering(&small(), Height(1)..Height(400)).map(|era| era.heights());
    let offers = Vec::from_iter(
        offers.flat_map(|it| offer_of_all(&Request::Holding { start: it.start, end: it.end })),
    );
    for _ in 0..40 {
        // Its offers are prompt.
        offers.iter().for_each(|offer| archive.tell(1, offer.clone()));
        archive.run(history.chain.slot_ms(), |peer, request| {
            dripped += u32::from(peer == 1 && record_asked(request).is_some());
            history.answer(&upstream, request).filter(|_| peer == 0 || record_asked(request).is_some())
        });
    }
    assert_lacks(&archive, &history, [11].into_iter().chain(381..=392));
    assert!(dripped > 0);
}

/// Most eras are lost, and an upstream that offers them all gives nothing. One of the oldest, which it asks about last, is not.
#[test]
fn eras_that_nobody_has_do_not_keep_it_from_one_that_somebody_has() {
    let history = History::new(small(), 800, |_| true);
    let (mut archive, upstream) = (away_since(&history, 2, 2), store_with(&history, 9..=16));
    archive.run(3 * MINUTE_MS, |peer, request| match peer {
        0 => history.answer(&upstream, request),
        _ => offer_of_all(request),
    });
    assert_lacks(&archive, &history, (3..=8).chain(17..=792));
}

/// Upstream 0 has the one era that is not lost, and at first gives nothing. The others offer all the newer ones, and give nothing.
#[test]
fn liars_that_fail_all_the_time_do_not_keep_out_an_honest_peer_that_has_failed() {
    let history = History::new(small(), 400, |_| true);
    let (mut archive, upstream) = (away_since(&history, 8, 2), store_with(&history, 17..=24));
    for (minutes, gives) in [(3, false), (12, true)] {
        archive.run(minutes * MINUTE_MS, |peer, request| match (peer, request) {
            (0, _) => history.answer(&upstream, request).filter(|_| gives || record_asked(request).is_none()),
            (_, Request::Holding { start: Height(25..), .. }) => offer_of_all(request),
            _ => history
                .answer(&upstream, request)
                .filter(|_| record_asked(request).is_none() && offer_of_all(request).is_none()),
        });
    }
    assert_lacks(&archive, &history, (3..=16).chain(25..=392));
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

#[test]
fn b636_a_follower_fetches_a_body_that_it_knew_to_be_lost_when_it_started() {
    let history = History::new(small(), 100, |_| true);
    let (mut node, upstream) = (Follower::new(&history, 1, Some(1_000)), history.store());
    history.publish(&node.store, Slot(100));
    // A start moves the log's bodies to the folders of their eras.
    node.restart();
    node.store.write(Batch::default()).unwrap();
    let (files, body) = (&node.disk.files, &history.blocks[39].body);
    for (path, _) in files.files().iter().filter(|(path, _)| path.starts_with("store/eras")) {
        files.edit(path, |bytes| {
            bytes.windows(body.len()).position(|it| it == body).into_iter().for_each(|at| bytes[at] ^= 1)
        });
    }
    assert_eq!(node.store.body(&history.blocks[39].header.checkpoint()).unwrap(), None);
    node.store.write(Batch::default()).unwrap();
    node.restart();
    node.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
    assert_lacks(&node, &history, []);
}

#[test]
fn b637_an_archive_gives_up_only_what_every_upstream_denies_and_only_until_one_offers_it() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, pruned, whole) = (away_since(&history, 1, 10), history.store_from(31), history.store());
    let is_sure = |it: &Follower| it.replica.status().history.is_searchable(&it.store, Height(100)).unwrap();
    let is_census = |request: &Request| matches!(request, Request::Holding { .. });
    archive.run(5 * MINUTE_MS, |_, request| history.answer(&pruned, request).filter(|_| !is_census(request)));
    assert!(archive.height() == 100 && !is_sure(&archive), "silence is no denial");
    let behind = store_up_to(&history, 5);
    archive.run(15 * MINUTE_MS, |_, request| history.answer(&behind, request));
    assert!(!is_sure(&archive), "nor is the word of an upstream that is behind");
    archive.run(15 * MINUTE_MS, |_, request| history.answer(&pruned, request));
    assert!(is_sure(&archive));
    archive.run(15 * MINUTE_MS, |_, request| history.answer(&whole, request).filter(|_| is_census(request)));
    assert!(!is_sure(&archive));
}

#[test]
fn b746_it_hears_of_every_run_that_a_peer_holds_of_an_era() {
    let history = History::new(tessel_replica::Limits { era_blocks: 1_024, ..small() }, 700, |_| true);
    let (mut archive, upstream) = (away_since(&history, 1, 2), store_with(&history, (2..=692).step_by(2)));
    archive.run(3 * MINUTE_MS, |_, request| history.answer(&upstream, request));
    assert_lacks(&archive, &history, (3..688).step_by(2));
}

#[test]
fn b252_it_gets_back_the_headers_certificates_and_bodies_of_a_deleted_pack() {
    use tessel_store::fs::Fs;
    let mut history = History::new(small(), 20, |_| true);
    (4_100..4_120).chain(8_200..8_240).for_each(|slot| history.add(slot, true));
    let upstream = history.store();
    for pack in 0..2 {
        let mut archive = Follower::new(&history, 1, ARCHIVE);
        history.publish(&archive.store, Slot(u32::MAX));
        archive.heals = true;
        // A start folds the log.
        archive.restart();
        archive.store.write(Batch::default()).unwrap();
        archive.disk.files.remove(format!("store/headers/{pack:012}").as_ref()).unwrap();
        archive.restart();
        tessel_store::Survey::default().step(&archive.store).unwrap();
        assert_eq!(archive.store.history_start().unwrap(), Height(21 + 20 * pack));
        archive.run(2 * MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&archive, &history, []);
        for Block { header, .. } in &history.blocks {
            assert!(archive.store.justification(header).unwrap().is_some());
            assert!(archive.store.finality_proof(header.height).unwrap().unwrap().descendants.len() <= 32);
        }
    }
}

#[test]
fn b748_a_follower_fetches_the_recent_bodies_that_it_passed_over_and_is_not_sure_of_a_search_until_then() {
    let history = History::new(small(), 100, |_| true);
    let (mut node, upstream) = (Follower::new(&history, 1, Some(60)), history.store());
    let is_sure = |it: &Follower| it.replica.status().history.is_searchable(&it.store, Height(100)).unwrap();
    node.run(MINUTE_MS, |_, request| {
        history.answer(&upstream, request).filter(|_| record_asked(request).is_none())
    });
    assert!(node.height() == 100 && node.holes().contains(&50) && !is_sure(&node));
    node.run(5 * MINUTE_MS, |_, request| history.answer(&upstream, request));
    assert!(node.store.history_start().unwrap() == Height(41) && is_sure(&node));
    assert_eq!(node.store.locate(&history.blocks[49].executed.transfers.ids()[0]).unwrap(), [Height(50)]);
}

#[test]
fn b810_a_follower_prunes_an_era_only_once_an_upstream_offers_it() {
    let history = History::new(small(), 100, |_| true);
    let mut node = Follower::new(&history, 1, Some(60));
    history.publish(&node.store, Slot(100));
    node.restart();
    for (first, pruned) in [(20, 25..=40), (1, 1..=40)] {
        let upstream = history.store_from(first);
        node.run(3 * MINUTE_MS, |_, request| history.answer(&upstream, request));
        assert_lacks(&node, &history, pruned);
    }
}

#[test]
fn b834_headers_that_nobody_gives_keep_it_from_no_other_body() {
    use tessel_store::fs::Fs;
    let mut history = History::new(small(), 20, |_| true);
    (4_100..4_120).chain(8_200..8_240).for_each(|slot| history.add(slot, true));
    let (mut archive, upstream, mut batch) =
        (Follower::new(&history, 1, ARCHIVE), history.store(), Batch::default());
    history.publish(&archive.store, Slot(u32::MAX));
    archive.heals = true;
    // A start folds the log.
    archive.restart();
    batch.prune(Height(1)..Height(21));
    archive.store.write(batch).unwrap();
    archive.disk.files.remove("store/headers/000000000001".as_ref()).unwrap();
    archive.restart();
    tessel_store::Survey::default().step(&archive.store).unwrap();
    let is_for_headers = |it: &Request| matches!(it, Request::Pieces { source: Source::Headers { .. }, .. });
    archive.run(2 * MINUTE_MS, |_, request| {
        history.answer(&upstream, request).filter(|_| !is_for_headers(request))
    });
    assert_eq!(archive.store.held().unwrap(), Heights::from([Height(1)..Height(21), Height(41)..Height(81)]));
}

/// The upstream is passed over for a while after each body that it denies.
#[test]
fn b924_it_does_not_log_that_nobody_has_what_a_peer_offers() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, upstream) = (away_since(&history, 8, 10), history.store_from(12));
    archive.run(20 * MINUTE_MS, |peer, request| {
        let answer = history.answer(&upstream, request).filter(|_| peer == 0)?;
        let is_denied = record_asked(request).is_some_and(|height| height % 8 == 0);
        Some(if is_denied { with_page(answer, |page| page.count = 0) } else { answer })
    });
    let logged = archive.lacks.iter().flat_map(|lack| lack.heights.start().0..=lack.heights.end().0);
    assert_eq!(Vec::from_iter(logged.filter(|height| *height > 11 && height % 8 > 0)), [0; 0]);
    assert!(!archive.lacks.is_empty());
}

/// A peer's offer of an era counts until it has failed to give a block of that era.
#[test]
fn b924_nor_while_that_peer_rests_after_failing_to_give_another_era() {
    let history = History::new(small(), 100, |_| true);
    let (mut archive, upstream) = (away_since(&history, 8, 10), history.store_from(12));
    let (era_of, mut asked) = (|height| tessel_replica::Era::of(&small(), Height(height)), Vec::new());
    for _ in 0..120 {
        archive.run(1_000, |peer, request| {
            asked.extend(record_asked(request).map(era_of));
            history.answer(&upstream, request).filter(|_| peer == 0 && record_asked(request).is_none())
        });
        let mut logged = archive.lacks.iter().map(|lack| lack.heights.end().0).filter(|&height| height > 11);
        assert!(logged.all(|height| asked.contains(&era_of(height))));
    }
    assert!(archive.lacks.iter().any(|lack| lack.heights.end().0 > 11));
}

#[test]
fn b957_a_follower_seeks_the_bodies_that_were_imported_if_its_store_has_forgotten_them() {
    let history = History::new(small(), 100, |_| true);
    let (mut node, upstream) = (Follower::new(&history, 1, Some(2)), history.store());
    let answer = |_, request: &_| history.answer(&upstream, request);
    node.run(MINUTE_MS, answer);
    assert!(!node.store.held().unwrap().contains(&Height(3)));
    node.settings.imported = [Height(3)..Height(5)].into();
    node.restart();
    node.run(MINUTE_MS, answer);
    assert_eq!(node.store.held().unwrap().first(), Some(&(Height(3)..Height(5))));
}
