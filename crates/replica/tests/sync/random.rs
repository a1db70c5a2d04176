//! Followers and archives with shrunk limits, on random chains, among random upstreams, with power cuts.

use std::sync::atomic::Ordering::Relaxed;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tessel_protocol::{Height, Slot};
use tessel_replica::{Message, Request};
use tessel_store::Store;

use crate::follower::{ARCHIVE, Follower, PRUNING};
use crate::history::{History, prune};
use crate::{denial, usual, with_blocks};

const SEEDS: u64 = 100;
/// How long a follower gets once the chain has stopped and its honest upstream stays.
const CALM_SLOTS: u32 = 150;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Conduct {
    Archive,
    Pruning,
    Denying,
    Fickle,
    Absent,
}

struct Upstream {
    conduct: Conduct,
    store: Store,
    away: bool,
}

impl Upstream {
    fn answer(&self, history: &History, request: &Request, rng: &mut SmallRng) -> Option<Message> {
        if self.away || self.conduct == Conduct::Absent {
            return None;
        }
        let honest = history.answer(&self.store, request);
        match self.conduct {
            Conduct::Denying => denial(request, honest),
            Conduct::Fickle if rng.random_ratio(1, 3) => denial(request, honest),
            Conduct::Fickle => honest.map(|answer| spoil(answer, rng)),
            _ => honest,
        }
    }
}

fn spoil(mut answer: Message, rng: &mut SmallRng) -> Message {
    let (lie, mut bodies) = (rng.random_range(0..40), 0..1);
    if let (Message::Pieces(pieces), 20..30) = (&mut answer, lie) {
        pieces.drain(..pieces.len() / 2);
    }
    with_blocks(answer, |block| match lie {
        0 => block.body.iter_mut().for_each(|body| *body = vec![7; 80].into()),
        1..10 => _ = block.body.take_if(|_| bodies.next().is_none()),
        10..20 => block.finalized = None,
        _ => {}
    })
}

/// Up to 80 blocks, in runs with and without finalize certificates. The last has one.
fn draw_history(rng: &mut SmallRng) -> History {
    let limits = usual().map(|most, least, _| match rng.random_range(0..4) {
        0 => most,
        _ => (least + rng.random_range(0..8)).min(most),
    });
    let (length, mut finalizing) = (rng.random_range(1..80), true);
    History::new(limits, length, |height| {
        finalizing ^= rng.random_ratio(1, 12);
        finalizing || height == length
    })
}

fn run(seed: u64) {
    use Conduct::*;
    let rng = &mut SmallRng::seed_from_u64(seed);
    let history = draw_history(rng);
    let (length, keep_bodies) = (history.blocks.len() as u32, if rng.random() { ARCHIVE } else { PRUNING });
    // The first is honest.
    let first = if rng.random() { Archive } else { Pruning };
    let others = if first == Archive { &[Pruning, Denying, Fickle, Absent][..] } else { &[Pruning, Denying] };
    let mut conducts = vec![first];
    (0..rng.random_range(0..4)).for_each(|_| conducts.push(others[rng.random_range(0..others.len())]));
    let empty = History { blocks: Vec::new(), ..history.clone() };
    let mut upstreams: Vec<_> =
        conducts.iter().map(|&conduct| Upstream { conduct, store: empty.store(), away: false }).collect();

    let start = rng.random_range(0..=length);
    let mut follower = Follower::starting_at(
        history.chain.start_of(Slot(start)),
        &history,
        conducts.len() as u16,
        keep_bodies,
    );
    follower.round_trips_ms.fill_with(|| [5, 100, 1_500][rng.random_range(0..3)]);
    for slot in start..length + CALM_SLOTS {
        let stormy = slot < length + 5;
        for upstream in &mut upstreams {
            history.publish(&upstream.store, Slot(slot));
            if upstream.conduct == Pruning {
                prune(&upstream.store);
            }
            upstream.away = stormy && (upstream.away ^ rng.random_ratio(1, 8));
        }
        if stormy && rng.random_ratio(1, 6) {
            follower.disk.writes_left.store(rng.random_range(0..12), Relaxed);
        }
        follower.run(history.chain.slot_ms(), |peer, request| {
            upstreams[usize::from(peer)].answer(&history, request, rng)
        });
        let is_owed_more = first == Archive && keep_bodies == ARCHIVE && !follower.holes().is_empty();
        if !stormy && follower.height() == length && !is_owed_more {
            break;
        }
    }

    let case = format!("seed {seed}, {conducts:?}, keeping {keep_bodies:?}, {:?}", history.limits);
    assert_eq!(follower.height(), length, "{case}");
    let newest = Some(history.limits.snapshot_before(Height(length))).filter(|height| height.0 > 0);
    assert_eq!(follower.store.snapshot_heights().unwrap().last().copied(), newest, "{case}");
    if first == Archive && (keep_bodies == ARCHIVE || length <= history.limits.snapshot_gap_blocks) {
        assert_eq!(follower.holes(), [0; 0], "{case}");
    }
    for block in &follower.reported {
        block.receipt(0).unwrap().verify(&history.chain).expect(&case);
    }
}

#[test]
fn followers_catch_up_and_archives_keep_all_that_an_upstream_has() {
    (0..SEEDS).for_each(run);
}
