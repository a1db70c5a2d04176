//! The windows and the pace together, on a model of peers behind one link.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tessel_ledger::{Chunk, Page};
use tessel_protocol::{Height, ValidatorId};

use super::{Asking, Want};
use crate::message::{Piece, Request, Source};
use crate::peers::Peers;
use crate::testing::Bench;

/// 400,000 accounts, which are 35 MB.
const PAGES: u32 = 25_000;

#[derive(Clone)]
struct Net {
    peers: u16,
    pages: u32,
    round_trip_ms: u64,
    link_mbit_s: u64,
    queue_kb: u64,
    /// The share of datagrams that is lost in any case, and when all are.
    noise: f64,
    cut_ms: Range<u64>,
    /// Peers up to this number leave out every other piece, but only while they are asked for much.
    colluders: u16,
}

const WIDE: Net = Net {
    peers: 3,
    pages: PAGES,
    round_trip_ms: 100,
    link_mbit_s: 1_000,
    queue_kb: 4_000,
    noise: 0.0,
    cut_ms: 0..0,
    colluders: 0,
};

#[derive(Debug)]
struct Outcome {
    ms: u64,
    /// What peers sent, and what the link had no room for, for each hundred pages that were needed.
    sent_percent: u32,
    dropped_percent: u32,
}

/// Fetches every page.
fn fetch(net: &Net) -> Outcome {
    let (mut bench, mut asking, mut rng) = (Bench::new(), Asking::new(true, 200), SmallRng::seed_from_u64(1));
    bench.cx.peers = Peers::new(usize::from(net.peers) + 1, Some(ValidatorId(0)));
    let (start, height, block) = (bench.cx.now, Height(1), bench.cx.chain.origin());
    let mut lacking = BTreeSet::from_iter(0..net.pages);
    // Datagrams by when they reach the link, and then by when they have crossed it, in microseconds.
    let [mut to_link, mut to_node] = [(); 2].map(|()| BTreeSet::<(u64, ValidatorId, u32)>::new());
    let (mut peers_free_us, mut link_free_us) = (BTreeMap::<_, u64>::new(), 0);
    let (mut sent, mut dropped, mut review_at, mut asked_ms) = (0, 0, start, Vec::new());
    for ms in 0..600_000 {
        bench.cx.now = start + ms;
        while let Some((us, peer, index)) = to_link.first().copied().filter(|it| it.0 <= 1_000 * ms) {
            to_link.pop_first();
            if link_free_us > us + 8_000 * net.queue_kb / net.link_mbit_s {
                dropped += 1;
            } else if !rng.random_bool(net.noise) && !net.cut_ms.contains(&ms) {
                link_free_us = us.max(link_free_us) + 8 * Piece::BYTES / net.link_mbit_s;
                to_node.insert((link_free_us, peer, index));
            }
        }
        while let Some((_, peer, index)) = to_node.first().copied().filter(|it| it.0 <= 1_000 * ms) {
            to_node.pop_first();
            let page = Page { index, ..Page::default() };
            if asking.take(&bench.cx, peer, &Piece::Page { height, block, page }).is_some() {
                lacking.remove(&index);
            }
        }
        if lacking.is_empty() {
            let [sent_percent, dropped_percent] = [sent, dropped].map(|count| 100 * count / net.pages);
            return Outcome { ms, sent_percent, dropped_percent };
        }
        if bench.cx.now < review_at {
            continue;
        }
        let want = |it: &[u32]| Want::all(Source::Pages { height }, it[0] / Chunk::PAGES, it.to_vec(), 1);
        let lacking = Vec::from_iter(lacking.iter().copied());
        let wants = Vec::from_iter(lacking.chunk_by(|a, b| a / Chunk::PAGES == b / Chunk::PAGES).map(want));
        review_at = asking.ask_for(&mut bench.cx, &bench.blocks, &wants).expect("something is wanted");
        for (peer, request) in bench.effects().asked() {
            let Request::Pieces { indices, .. } = request else { panic!("it asks for something else") };
            asked_ms.push(ms);
            let is_much = asked_ms.iter().rev().nth(10).is_some_and(|&earlier| earlier + 100 > ms);
            let step = if peer.0 <= net.colluders && is_much { 2 } else { 1 };
            // Each peer sends 100 Mbit/s, and is up to a fifth further away than the nearest.
            let round_trip_us = net.round_trip_ms * (1_000 + 50 * u64::from(peer.0 % 5));
            let free_us = peers_free_us.entry(peer).or_default();
            for index in indices.into_iter().step_by(step) {
                (*free_us, sent) = ((*free_us).max(1_000 * ms) + 8 * Piece::BYTES / 100, sent + 1);
                to_link.insert((*free_us + round_trip_us, peer, index));
            }
        }
    }
    panic!("{} pages never came", lacking.len())
}

#[test]
fn a_wide_link_is_filled_within_a_few_round_trips_and_nothing_comes_twice() {
    for peers in [3, 30, 1_200] {
        let outcome = fetch(&Net { peers, ..WIDE });
        assert!(outcome.ms < 2_500 && outcome.sent_percent <= 101, "among {peers}: {outcome:?}");
    }
}

/// At the full pace its requests would have cost its peers 300 MB meanwhile, and their rations with that.
#[test]
fn b188_a_node_that_hears_nothing_for_a_while_asks_for_little_and_then_goes_on_at_once() {
    let outcome = fetch(&Net { peers: 2, cut_ms: 700..12_700, ..WIDE });
    assert!(outcome.ms < 12_700 + 3_000 && outcome.sent_percent < 130, "{outcome:?}");
}

/// The link needs 14 s. At the full pace, nine tenths of what peers send would be lost.
#[test]
fn a_thin_link_is_kept_busy_and_is_not_flooded_however_many_answer() {
    for (peers, queue_kb) in [(3, 64), (3, 2_000), (30, 64), (30, 2_000), (1_200, 64)] {
        let outcome = fetch(&Net { peers, link_mbit_s: 20, queue_kb, ..WIDE });
        println!("{peers} peers, {queue_kb} kB: {outcome:?}");
        assert!(
            outcome.ms < 18_000 && outcome.dropped_percent < 25,
            "{peers} peers, {queue_kb} kB: {outcome:?}"
        );
    }
}

/// No loss shows until the queue is full, which takes most of a second, and so many windows hold nothing back.
#[test]
fn a_thin_link_with_a_long_queue_is_flooded_once_among_a_thousand_peers() {
    let [small, large] = [1, 3].map(|times| {
        let net = Net { peers: 1_200, pages: times * PAGES, link_mbit_s: 20, queue_kb: 2_000, ..WIDE };
        fetch(&net).dropped_percent
    });
    assert!(small < 100 && large < 40, "{small}% and {large}%");
}

#[test]
fn noise_is_not_taken_for_a_thin_link() {
    for (peers, noise) in [(3, 0.05), (3, 0.3), (1_200, 0.05), (1_200, 0.3)] {
        let outcome = fetch(&Net { peers, noise, ..WIDE });
        println!("{peers} peers, {noise} lost: {outcome:?}");
        assert!(outcome.ms < 9_000, "{peers} peers, {noise} lost: {outcome:?}");
    }
}

/// They are half of those who answer, and lose pieces just as a link of 20 Mbit/s would.
#[test]
fn colluders_cannot_pass_for_a_thin_link() {
    for peers in [2, 20, 800] {
        let outcome = fetch(&Net { peers, colluders: peers / 2, ..WIDE });
        println!("among {peers}: {outcome:?}");
        assert!(outcome.ms < 6_000, "among {peers}: {outcome:?}");
    }
}

/// B1550. One slow answer made a follower take its stream for a slow link, and leave over half of it idle.
#[test]
fn whole_chunks_are_asked_for_at_the_full_pace_though_round_trips_seem_long() {
    let (mut bench, mut asking) = (Bench::new(), Asking::new(false, 200));
    (bench.cx.peers, asking.patience) = (Peers::new(1, None), Duration::from_millis(1_300));
    let source = Source::Chunks { height: Height(1) };
    let want = |number| Want { bytes: 200_000, ..Want::all(source, number, vec![number], 1) };
    let (wants, start, mut asked) = (Vec::from_iter((0..64).map(want)), bench.cx.now, 0);
    for ms in 0..400 {
        bench.cx.now = start + ms;
        asking.ask_for(&mut bench.cx, &bench.blocks, &wants);
        asked += bench.effects().asked().len();
    }
    assert!((50..=52).contains(&asked), "{asked} requests, where the link carries 50");
}
